# Bug 190: a replay of one tip of a run passed for an earlier tip too

**How it showed.** A machine is reverted with its memory, and takes more batches under the lost numbers than it had lost. Each history is seen by one coordinator, and the two are cut off from each other.
Then the branch loses its disk, is told of the later history, and has that replayed. When it met the other coordinator it said that it held that one's tip too, and was counted without those batches.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** A disk remembered only the run and `seq` of a tip that it was told of, and took every earlier point of that run for part of it.

**Fix.** A disk holds only the very tips that it has been told of, by run, `seq` and digest. It is told any other whole.
If that is an earlier point of an adopted run, its claims are borne out or owed already, and it reaches no further back, the disk logs it as `within` and records no new loss. Otherwise it is a loss like any other.

**Test.** `store.TestAReplayOfOneTipOfARunIsNoneOfAnother`. `TestAnEarlierTipOfAnAdoptedRunCostsNothing` has the other direction, and `TestNoOrderOfOldMarksKeepsAReplayedDiskBehind` many old marks at once.

**Cost.** A coordinator that comes back with an older mark lists a repaired branch as behind for one more poll.
An earlier claim whose digest the disk no longer keeps is compared by number, so that a long cut needs no person. That is the limit that [bug 26](026-reverted-with-memory.md) has too.
