# Bug 4017: a revoked machine's snapshot came back with its successor

**Found by** a model checking a record of requests against the promises.

**How it showed.** A shop was revoked, got a new identity, was heard once and then went missing. Rankings bounded it at a snapshot that the revoked identity had given.

**Cause.** A record's earlier snapshots have no sender of their own, so an answer took them for the word of the head's.

**Fix.** A record drops them when its head comes under another certificate.

**Test.** `TestARecordKeepsNoSnapshotOfAnotherCertificate`.

**Cost.** A branch that goes missing in the step after a renewal is bounded at its head, which may be looser than at an earlier snapshot.
