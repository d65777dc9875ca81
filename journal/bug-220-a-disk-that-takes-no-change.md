# Bug 220 (open): a coordinator whose disk takes no change ranks nothing

**How it shows.** The disk is read-only, or hangs for 20 s. Rankings get 503, although with etcd the coordinator could save its marks. A disk that is merely full is not such a case.

**Cause.** The fix of bug 136: an answer leaves only once the next process cannot go back behind it.

**Why both cannot be kept.** Say that it answers with batch 2 of a branch, and changes nothing on its disk. The branch goes away, and the coordinator is restarted. Its disk is just as it would be had it been killed before that answer,
and then it must bound the branch by its report on batch 1. So it does here too, and may call a leader certain that it has shown to be overtaken. The marks do not tell the two runs apart, since they move on without any answer.
A right answer outranks availability. Keeping that one fact in etcd as well would let it go on; that has not been built.

**Test.** `engine.TestACoordinatorWhoseDiskHangsStillRanks`, marked as expected to fail.

**Meanwhile.** Ask another coordinator. Answers resume by themselves once the disk works.
