# Bug 2052: a second start in a repair spoiled old windows

**How it showed.** A branch started on an empty disk, and its shipper replayed. It was then restored twice, or once after another empty start that took a part of the replay. Nothing was lost, but every window from before the backup was incomplete for good.

**Found by** a model testing the mends of the store, as a lead. On a store alone it showed in 22 of 156 rows of up to four starts.

**Cause.** The fix of [bug 1606](1606-an-empty-start-spoiled-every-window.md) dated only the tip of the note's own folder. A folder that is still behind passes on the tips that it lacks, and their loss had no beginning.

**Fix.** The same rule, with the same conditions, dates each of a note's tips.

**Test.** `store.TestStartsDuringARepairSpoilNoWindowBeforeTheBackup`. It also demands that a written-off late line still spoils its window.

**Cost.** None.
