# Bug 100: a lost change that no branch has witnessed (open)

**How it shows.** The only coordinator loses its disk after a revocation or a roster change, and no branch that heard of the change is in reach with its own disk. The coordinator then answers as if the change had never been made.

**Cause.** The stamps of [bug 5](bug-05-coordinator-with-an-old-disk.md) are the only evidence outside headquarters. Without one, the coordinator and the branches that it reaches are just as they are in a fleet where nothing was changed.

**What was tried.** A change waits for the connected branches before it is confirmed, and a branch gets the stamp as soon as it connects. Refusing a change that no branch has witnessed would leave a thief unrevoked during an outage, and refusing to answer from an empty folder would stop every new fleet.

**Test.** `coordinator/no_witness_test.go`, marked as expected to fail.

**Meanwhile.** Use etcd, or back up `fleet.db` after each change.
