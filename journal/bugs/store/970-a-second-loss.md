# Bug 970: an old tip made a replayed loss count twice

**How it showed.** In `second-loss`, a coordinator that had been away spoiled a branch's later windows. In `second-loss-for-good` and `second-loss-lone` the branch then needed `accept-loss`.

**Found by** the [sixteenth check](../../checks/820-the-sixteenth-check.md#an-open-fault), and a model checking records of requests.

**Cause.** A disk knew only the last run of a lineage that it had adopted, so a tip of an earlier run passed for another loss.

**Fix.** An adoption keeps the ends of the lineage's earlier runs. A mark gives a few. The note gives the last 64, and as many from disks that were lost before.

**Test.** `store.TestATipOfAnyEarlierRunOfALostDiskIsNoNewLoss`.

**Cost, and what is left.** After 100 restarts a note has 4.0 KB for 1.7, and takes 18 µs to make for 9, beside a sync. After 3 it is unchanged. If the note is lost too, a tip from three or more runs back may still count as a loss. We did not let batch numbers alone excuse it: a spare disk that took part of a replay, and then more, has the same numbers.
