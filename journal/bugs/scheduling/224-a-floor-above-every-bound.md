# Bug 224 (open, in part): a missing branch that was counted before can be unbounded

**Now.** [Records](../../decisions/proof/430-pieces-of-a-history.md) have replaced the remnants, floors and files of roofs that are described below. That mended the lower `--memory`, the long spell off the roster and the slow disk.
[Bug 1406](1406-one-file-of-heads.md) mended a damaged file of heads and a full disk, and [bug 1800](1800-a-hung-disk-lost-every-bound.md) a disk that hangs. Still open are the loss of the whole file after a kill within 2 s of an answer ([1604](1604-a-busy-coordinator-had-no-copy-of-its-heads.md)), and a lone coordinator whose disk refuses every write (`engine.TestWithNoEtcdViewsOutliveADiskThatRefusesEveryWrite`). It has nowhere to record an answer. To keep the old heads it would have to call every answer unverified, which is worse.

**How it showed.** Many questions under new prefixes read a branch after the view of all keys last did, and their views were evicted. The branch went away before that view was refreshed, which takes up to two minutes.
It was then unbounded for every question by that counter, though a branch that has been counted is promised to stay bounded. So it is too after a restart on a disk that had failed.

**Found by** a test that floods a small memory with new prefixes.

**Cause.** The fix of [bug 136](136-an-older-report-after-a-kill.md). What was known of the newer snapshot is gone, and the older report may call a leader certain that an answer has shown to be overtaken. Of the two promises, this keeps the one that protects the answer.

**Fix, for the flood.** More memory for remnants only moved the edge, since askers choose the prefixes. Now the scheduler works out, as each round starts, whether the remnants could hold every report that exists.
If not, each branch sends its own roofs, on all keys, with its report. Forgetting that report then raises no floor above them. The reports that came without roofs fit, and are folded last.

- A branch's own roofs stand in only when no report does. Otherwise a busy coordinator would give up its tight reports for them.
- One report could stand in for any number of views, and each left a copy of it. So a flood *during* an outage did the same harm, after a single question. A remnant now takes no roof that another has ([bug 370](370-a-stand-in-in-the-wrong-remnant.md) mends which one keeps it).
- The branches' roofs are saved before the floors, and loaded first. A late reply does not replace newer ones.

**Tests.** `schedule.TestAFloodOfEvictionsLeavesAMissingBranchBounded`, `TestAFloodDuringAnOutageLeavesAMissingBranchBounded` and `TestRoofsAreALastResort`.

**Cost.** With 2,400 branches and the default memory, roofs are asked for once there are about 150 views without a window or a depth, by our estimate of their size. With the least memory they always are.
Each such question then takes a byte for each counter from each branch, has the branch bring its tallies of all keys up to date, and waits for one more file to be synced. A branch whose reports are forgotten is bounded loosely.

**Still open.** A coordinator that starts on damaged roofs, or on a folder that it disowned because it could not write them, uses none of its saved reports. A start with a much lower `--memory` can likewise forget reports that had come without roofs.

Take two runs in which a branch is saved at seq 5 and a file is then lost. In one, that file had the branch at seq 5. In the other it had seq 9, where an answer had shown a new leader.
The disks are the same afterwards, and the branch is away. To bound it at seq 5 is right in the first run, and is bug 136 in the second. A second copy only moves the edge to the loss of both.

For the lower `--memory`, we tried never folding a roof that is above all of its branch's bounds. The branch then stayed bounded, but nothing limited the remnants.
With 1 MB for all views, 600 saved views left 0.9 MB of remnants where 0.13 MB is allowed, and only 30 views were kept. With 1,500 the remnants took 2.3 MB.
That is [bug 58](058-saved-views-at-a-start.md) again, in which a host kills the coordinator at every start, so it was not kept.

A branch that is taken off the roster and put back while it is away could be unbounded too, in a counter whose views have no report of it. A tester found that with real processes, in 2 of 2 runs.
A branch that has a listing sends no roofs of its own, and the next survey kept only the listings of the roster.
That is narrowed: a survey now also keeps those of the branches that left in the last 65 minutes, as views keep their reports (`TestAMissingBranchStaysBoundedAfterASpellOffTheRoster`).
They may take a 32nd of the memory (`TestFormerBranchesListingsKeepToTheirPartOfTheMemory`), and the file's format is the same. A branch that is put back later, or for which there was no room, is still like a new one. Without those limits, former branches could fill the memory.

`e2e.TestAMissingBranchStaysBoundedAfterItsSavedHeadsAreDamaged`, `schedule.TestAMissingBranchStaysBoundedAfterAStartWithMuchLessMemory` and `TestAMissingBranchStaysBoundedAfterALongSpellOffTheRoster` are marked as expected to fail. Ask another coordinator. The bounds return with the branch.

**A slow disk will do too.** A lab run broke `stays-bounded` on a busy machine, and a second tester reproduced it with syncs of 0.4 s, 60 new questions at once, and a kill.
Each view's file was synced in turn, and an answer waited only 20 s for all of them. The views were then voided as if the disk hung.
Each answer also took a turn of its own at the disk, in which it saved the roofs of newer ones. So a steady stream made the queue grow too.

That is narrowed in three ways.

- Up to 32 files are synced at once, and then renamed in their order. If that fails, they are tried one at a time, since the disk may have room for no more.
- An answer leaves once any turn that began after it has ended. So it waits for two at most.
- The 20 s start again whenever some files have been saved. That longer wait ends 10 s before the question is due, which leaves time to tell etcd.

With real processes and the same syncs, the 60 answers took 20 s before, and after the kill all 60 were unbounded. Now they take 2 s, and none is. The tests are in `engine/files_slow_disk_test.go`.
`TestASlowDiskLeavesTheViewsThatItHasSaved` used to hang the disk altogether, and so contradicted `TestACoordinatorWhoseDiskHangsStillRanks`. Its disk is now slow.

The cost is that an answer can wait up to a minute for a disk that crawls, where it left after 20 s or got 503. An answer that is ready with under 20 s of its time left still waits 20 s for a disk that hangs, as before.
A disk that takes one sync at a time can still need longer than the question has, as for 200 new views at 0.4 s each. The answer must then be late or leave unsaved.
`engine.TestADiskThatIsAMinuteBehindLeavesTheViewsThatItHasSaved` is expected to fail. One file for all of a turn's roofs would mend that, but it is a new format, and was not tried.

**What the tester of the slow disk's fix found.** Progress was noted only after a group of 32 files. A disk that took one sync at a time, in 0.7 s each, was still given up after 20 s, and 40 views of 40 were unbounded after a kill.
It is now noted after each file, and none is.

**A revoked branch.** The fix of [bug 566](../fleet/566-a-revoked-machine-was-read.md) drops all of a branch's reports if any coordinator heard it after its revocation, also those from before. The tester of the core showed that with a cut from etcd.
To keep the earlier ones would trust that every report has a time which coordinators agree on. The tests of that bug demand the drop, so this case has no marked test.
