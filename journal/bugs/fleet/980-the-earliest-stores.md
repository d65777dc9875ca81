# Bug 980: an upgrade missed what the earliest coordinators had in etcd

**How it showed.** In `etcd-of-713b698-ignored`, the upgraded coordinator began afresh from its roster file. In `etcd-upgrade-splits-roster`, two coordinators gave exact answers over different rosters.

**Found by** a model testing the operator's tools.

**Cause.** The first release used another prefix. It and the next three took no seat, so nothing stopped them from changing the roster under a head.

**Fix.** A start moves the old prefix's records into an empty store. The roster's record gains a field that those releases cannot parse, and that later ones ignore.

**Test.** `roster.TestTheEarliestEtcdIsMovedOnceAndClosedToItsCoordinators`.

**Cost, and what is left.** One more read at a start. A model testing headquarters found that this stopped a user with no right to the old prefix, so a denial now counts as empty. Those releases call the record damaged.
