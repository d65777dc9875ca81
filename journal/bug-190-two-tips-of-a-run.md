# Bug 190: a replay of one tip of a run passes for an earlier tip too

**How it shows.** A machine is reverted with its memory, and takes more batches under the lost numbers than it had lost. Each history is seen by one coordinator, and the two are cut off from each other.
Then the branch loses its disk, is told of the later history, and has that replayed. When it meets the other coordinator it says that it holds that one's tip too, and is counted without those batches.

**Cause.** A disk remembers only the run and `seq` of a tip that it was told of, and takes every earlier point of that run for part of it.

**Fix, in part.** Tips that come in one debt are now each checked, so the loss shows if the marks have met by then.

**Still open** if they come apart. The disk would have to deny each earlier tip until it had been told that tip's claims, and then log that they were borne out without recording a loss.
That needs a new kind of event, and would list a repaired branch as behind for a round trip at every coordinator that comes back with an older mark. It has not been tried.

**Test.** `store.TestAReplayOfOneTipOfARunIsNoneOfAnother`, of which `apart` is marked.

**Cost.** None.
