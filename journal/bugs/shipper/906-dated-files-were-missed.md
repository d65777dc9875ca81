# Bug 906: dated files were missed

**How it showed.** Two leads from reading showed in tests: a dated file that came and went during a pause was no gap, and none was read after `--from-end` under a clock that was ahead.

**Found by** a model testing logs.

**Cause.** Only the live name is watched. The time before which files are ignored stayed in the future.

**Fix.** It is a gap if the newest file has gone after 10 s without a search. That time is held to the present.

**Test.** `ship.TestADatedFileThatComesAndGoesDuringAPauseIsAGap` and `TestAClockThatWasAheadAtFromEndHidesNoLaterFile`.
