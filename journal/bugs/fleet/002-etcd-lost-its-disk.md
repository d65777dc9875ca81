# Bug 2: an empty etcd made a restarted coordinator forget

**How it showed.** etcd came back empty while a coordinator restarted. Added branches, revocations and marks were gone, and a change or invitation that was confirmed then was later overwritten.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** With etcd, a coordinator's only copy was its memory. Versions began again from 1, and so lost against older changes.

**Fix.** The copy of [bug 1](001-move-to-etcd.md). A change is in it before it is confirmed, and another coordinator's as soon as that is heard of. Every change starts from the stored record merged with memory. A new invitation's version is at least the time, so it replaces one that the store has lost.

**Test.** `test/e2e/etcd_loss_test.go`, `roster/recovery_test.go`.

**Cost.** One more sync for each change. If two invitations were made without knowing of each other, the coordinators' clocks decide.
