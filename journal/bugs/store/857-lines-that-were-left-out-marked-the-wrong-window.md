# Bug 857: lines that were left out marked the wrong window

**How it showed.** A batch was empty because its only key had a full counter. Its own window was exact, and the one before it incomplete.

**Found by** a model testing the core.

**Cause.** Any empty batch of a log was blank, so no baseline was cut before it.

**Fix.** A batch that lacks keys, or has partial counters for some lines, is placed like one with counts.

**Test.** `TestAnEmptyBatchThatStandsForLinesMarksTheirWindow`.

**Cost, and what is left.** None.
