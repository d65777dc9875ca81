# Bug 1601: a second start in one repair forgot the lost flaws

**How it showed.** After `accept-loss`, a window was exact without 99 late lines, or over a lost gap. The backup had been restored twice (`restore-twice-forgets-flaws`), or the branch had first started on its empty disk, beside a note of `4b159d91` or on a new machine (`dead-machine-forgets-flaws`).

**Found by** a model testing the operator's tools.

**Cause.** Three inferences about what a note covers. A folder that led through the note's first tip skipped its flaws, though some came from other disks. Any run that a note named passed for one whose flaws it listed. And a new note lent its list to the old note's tip that it carried.

**Fix.** A note's flaws are always taken over, and stand only for the one tip that they name. The loss of any other tip goes by its claims' hindsights. Late lines that a folder has taken over keep their batches, so they are no gap to the folder that has them.

**Test.** `TestNoRowOfStartsForgetsAFlaw` plays empty folders, backups and lost notes beside a mark, and failed in 37 of 1,000 seeds. `TestAFolderThatIsMountedLateGetsNoGapForItsOwnLateLines`.

With 15,000 seeds it found one more form. A backup that was restored after an empty folder's acceptance cut that write-off short at its own last batch. The note now also has the hindsights of unlisted batches (`TestABackupThatIsFoundLateDoesNotUndoTheWriteOffOfLateLines`).

**Cost.** After a second start, a write-off of late lines or a gap reaches as far back as a mark's would. If a crash parts the log from the note just as a gap's time is corrected, both times are gaps.
