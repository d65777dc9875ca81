# A repair ends only on evidence

## The problem

Eleven open bugs let an exact answer lack acknowledged batches (20, 296, 572, 530, 106, 294, 494, 490, 105, 29), or undid an acceptance (612).
Most had one cause. `store/debts.go` guessed that a producer had finished its replay when it sent any batch that fitted, and every batch in the middle of a replay fits.
Each case that was found had got a field of its own: refused batches, repeated batches, origins, tags, "only copied", "first behind".

## The options

| | Gains | Costs |
| --- | --- | --- |
| Any loss that the note does not list needs a person | the least code | A branch that has lost its whole disk no longer recovers by itself. A prototype failed 72 tests for that |
| Three more rules on the old code | 296, 530, 572 | deletes nothing; a gapless replay still counts halfway |
| **A synced note, and evidence from each producer where it is lost** | both of those | A producer that sends no header, and has lost at most one batch, cannot give evidence. After a whole disk is lost it needs `accept-loss` |

The third is `internal/repair`. Its rules are in `docs/disks.md`. What a process has seen for itself is kept apart from what the disk says, and is never saved:
an old disk would bring it back when it no longer holds. That one split replaced the refused and repeated batches.

Origins and tags went too. They told a new batch from a lost one with the same producer, number and contents, in some of the cases where the producer had sent `Treetop-New-Batch`. Seven such cases had stayed open.
Now only the process that took the new batch can tell. After a restart, or a revert with memory, such a batch is the lost one. That is less than was noticed before, and `store/twins_test.go` states it.

## The model

`go test -tags e2e ./internal/repair` walks every sequence of six of 14 events, from four starts. `-depth 8` has 2.3 million worlds for one start, and takes minutes.
It found no fault in the rules, and two in itself: a backup with no producer needs a person, and a history must be known by its run and not by its contents.
It has no clock and no windows. The stories in `internal/fleet` cover those with a real store.

## What went wrong

- The first draft let a note account for any mark whose numbers it covered. A copy of a whole machine from the middle of a repair has such a note too. So a note lists its runs, and a mark of another run is news.
- It also only said whether it was complete. A second loss of the folder then forgot which producers had been heard. It now carries the waits.
- Once the note had claims, a gap in its debt no longer started a run, and another disk kept a window that it should have lost. An existing test of the fleet caught that.
- We meant the note to bind a folder under any path. But fleets that are started afresh with the same identities would then begin behind. It binds such a folder once a mark shows one of its runs.
- The note at first left out the numbers that were written off. A folder that went back after an acceptance then took their replay for new traffic, in the wrong window. A random fault check found that, and the model could not, having no windows.
