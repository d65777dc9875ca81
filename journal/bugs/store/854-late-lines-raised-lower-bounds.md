# Bug 854: late lines raised lower bounds

**How it showed.** 500 requests that had ended 75 s before a window gave it a lower bound of 500 (`misplaced-lines-false-bound`).

**Found by** a model trying the known issues on real processes.

**Cause.** A window that had misplaced lines was only marked.

**Fix.** The branch refuses a window that may have lines of another time, as it does one with a replay (852). A window that can only lack lines, or that has both their own time and their place, keeps its counts. To subtract the lines would need a copy of each misplaced batch.

**Test.** `TestAStoppedShipperHoldsUpNoOtherProducer`, `TestLateLinesAreInNoBoundOfABranchThatIsAway`, `TestLinesThatCannotBePlacedMarkJustTheWindowsThatTheyChange`, `TestLateLinesMarkTheOldHoursThatAQuietBranchKeeps` and `TestAWrongTimeInALogMovesNoClockAndForgetsNothing` asserted the false counts, and now ask for the refusal.

**Cost, and what is left.** Such a window, which was incomplete already, gets no new counts from that branch. A windowed question looks at each of at most 256 records once more.
