# Bug 191: cuts and restarts alone could fill a mark

**How it showed.** It was found by reading. A coordinator cannot reach a branch, and reaches etcd only now and then. The branch restarts several times in between.
Each visit left one more tip in that coordinator's mark. The ninth did not fit, and the branch needed `accept-loss` although it had lost nothing.

**Cause.** A tip names only a few earlier runs. The branch confirmed each old tip when another coordinator asked, but the mark forgot that at the next restart, before the first coordinator had heard of it.

**Fix.** A tip takes over the latest eight points that a tip of an earlier run held.

**Test.** `lineage.TestCutsAndRestartsCannotFillAMark`, which is a model of the two marks.

**Cost.** Such a mark keeps up to eight more points for good. Other marks have none.
