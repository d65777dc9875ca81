# Bug 395: a coordinator whose disk was full resumed a seat that no longer bound

**How it showed.** One of two coordinators had a full disk, and no branch was in reach. The other confirmed a new branch, and died with etcd.
The first was given room and started without `--etcd`. It answered exact without the new branch.

**Found by** the tester of the fix of [bug 331](331-restarted-without-etcd.md), with real processes.

**Cause.** That fix resumes the seat that the folder shows, but etcd was told things that the folder did not have. A coordinator said that it had read a change which it had failed to save.
It ended its seat in etcd before it saved that, so a kill between the two writes did the same. A start ended the last seat likewise. And a coordinator confirmed its own change though its folder lacked it.

**Fix.** The folder comes first (`roster/seat.go`). A seat is ended in etcd only once the folder has it as ended. A seat that the folder has is renewed only once the folder has the roster and revocations.
A coordinator whose folder lacks its own change counts itself among those that need witnesses.

**Tests.** `roster.TestAFolderThatLacksAChangeStillHoldsItUp` and `TestNoKillLeavesAFolderWithASeatThatEtcdHasEnded`.

**Cost.** While any coordinator's disk is full, a change needs as many witnesses as if that one were cut off from etcd. That holds for the only coordinator too.
If one of several is stopped meanwhile, its seat stays until it is started with room on that very folder, or is written off. A copy of the folder does not end it ([bug 417](417-a-full-disk-keeps-a-seat.md)).
Each renewal waits for what the folder has yet to be given. With syncs of 1 s at the other coordinator and two of five branches down, edits took 4.1 s and 3 of 10 got 503. Before, they took 0.1 s and none of 5 did.
The fix also caused bugs [415](415-a-clean-stop-left-a-seat.md), [416](416-a-full-disk-passed-for-death.md) and [418](418-a-hung-disk-passes-for-death.md).

**Tests that are gone.** Commit `88096316` took out all that this entry names.
