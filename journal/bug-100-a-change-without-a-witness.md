# Bug 100: a lost change that no branch has witnessed (open)

**How it shows.** The only coordinator loses its disk after a revocation or a roster change, and no branch that heard of the change is in reach with its own disk and on the old roster. The coordinator then answers as if the change had never been made.

**Cause.** The stamps of [bug 5](bug-05-coordinator-with-an-old-disk.md) are the only evidence outside headquarters. Without one, the coordinator and the branches that it reaches are just as they are in a fleet where nothing was changed.

**What was tried.** A change waits for the connected branches before it is confirmed, and a branch gets the stamp as soon as it connects. Three things would go further, and none has been done:

- Put a change in force, but report failure unless a branch has witnessed it. No confirmed change would be lost while that branch lives. But every change would fail in a fleet with no branch connected, such as a new one.
- Refuse to answer from an empty folder if any branch has a stamp. That needs a person after every lost disk, also where nothing was ever changed, and does not help with an old disk.
- Hear the stamps of branches that are refused. An added branch may be the only witness of its own addition, and is not admitted by the old roster. That does not help with a revocation.

**Test.** `coordinator/no_witness_test.go`, marked as expected to fail.

**Meanwhile.** Use etcd, or back up `fleet.db` after each change.
