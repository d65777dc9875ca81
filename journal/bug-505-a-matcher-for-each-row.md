# Bug 505: a filtered question built its matcher once for each row (partly open)

**How it showed.** Sixteen askers put large questions with `exclude` to a coordinator with `--memory 256`. Its peak was over 500 MiB. No answer was wrong.

**Found by** a tester of the promise about `--memory`, with real processes, in 2 of 2 runs.

**Cause.** The verdict checks each row's key against the filter, and `Selection.MayHave` made a new matcher of tens of KB for each. That garbage outran the collector. The search for newcomers did the same.

**Fix.** Both make one matcher, with `Selection.Sieve`. `MayHave` is gone.
The case then peaked at 293 MiB in one run and 331 in another, of which 30 are the program itself.

**Still open.** The collector is given all of `--memory`, so a busy coordinator with a small limit can still pass it by that much. The limit on handshakes does not depend on `--memory` either, and with a flood of those the peak was 361 MiB.
No fix was tried. A lower limit for the collector must come with smaller budgets for questions, or it would collect without pause.

**Test.** `proof.TestAFilterCostsAVerdictNoMemoryForEachRow`. `coordinator.TestTheCollectorsLimitLeavesRoomForTheProgram` is marked as open, and has only the first cause.

**Cost.** None.
