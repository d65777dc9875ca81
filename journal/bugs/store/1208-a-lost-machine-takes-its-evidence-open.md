# Bug 1208: a mark has too little of a machine that went back (open)

**How it shows.** A whole machine goes back, with its note, and only a coordinator's mark remembers more. An exact answer can then lack lost batches in these cases:

| Case | Shown by |
| --- | --- |
| The producer went back too, and made new batches with the very contents of the lost ones. None of the numbers of the claim's last origin came as new. | `TestNewBatchesOfAnEarlierRunDoNotPassForAReplay` |
| The same, in a run that was reverted with its memory and has ended, or on a branch with over 512 producers | reading |
| It was reverted with its memory, producers too, and took over 16,384 batches before it met a coordinator. | `TestARevertIsNoticedAfterAnyNumberOfBatches` |
| A lost batch had a gap or late lines from before the backup, and its claim has no hindsight, being of `4b159d91` or of a branch with over 512 producers. That window is exact after `accept-loss`. Giving such losses no beginning was not tried. | `TestAClaimWithNoRoomForAHindsightHidesNoLateLines` |
| The mark is dated before an acceptance that it followed, by a slow coordinator that had not heard of that. | reading |

**Found by** models reading the store, as limits of bugs [1135](1135-new-batches-were-forgotten-at-a-restart.md) and [1209](../fleet/1209-a-fast-clock-forgave-later-batches.md).

**Cause.** A mark is saved with every answer, so it has one origin for each producer, and one digest.

**What was done.** Bugs 1207, 1209 and 1210 mend the forms that fit in a mark. These fixes for the rest were weighed, and none was built:

- All origins in a claim. Coordinators of `4b159d91` allow 84 bytes, which hold a few.
- A digest that is no longer kept counts as another. Any coordinator that had been away for 16,384 batches would then put a sound branch behind.
