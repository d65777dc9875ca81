# Bug 1212: a new machine's first batches stayed owed after its restore

**How it showed.** A new machine counted a few requests before its backup was restored. The shipper sent them again under a new name, so the note's debt was never paid, and accepting it spoiled every earlier window (`dead-machine-owes-for-ever`).

**Found by** a model testing the operator's tools.

**Cause.** Every takeover began a new producer. And the store let a loss reach back for each log that had been owed, even one that was then replayed, and took the empty folder's batches to be from any time.

**Fix.** If the outbox keeps just its own batches, and the branch has none of them, it keeps its name and replays them. The gap is then a batch of the outbox, which follows them. A paid debt no longer widens its loss. The note says when its folder's first batch was placed, unless any was a replay, and the loss begins there.

**Test.** `TestANewMachineReplaysUnderItsOwnNameAfterARestore`, `store.TestAnInterimFolderSpoilsNoTimeBeforeItsFirstBatch` and `store.TestALogThatWasReplayedLosesNoLinesWithAnothersWriteOff`.

**What is left.** By reading, a backup with no bookmark, or with a line from the future, still makes the outbox drop those batches, since the backup may have their lines. A gap covers them.
