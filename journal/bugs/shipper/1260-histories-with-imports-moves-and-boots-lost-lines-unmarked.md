# Bug 1260: histories with imports, moves and boots lost lines unmarked

**How it showed.** The random histories now start with real imports, and have moves, reboots, power cuts and deleted spools. Besides [1259](1259-a-move-told-the-spools-reader-nothing.md) they found three kinds of request that were neither counted nor in a gap.

**Found by** a model extending the random histories.

**Cause.** `--from-end` in the very second of an import's last line left no hole to report. A new spool whose format has no mark lost its first line after zeros. Two lines that were cut inside their requests made a pair of quotation marks, and passed for a field of the next.

**Fix.** That second is a gap. Such a line counts unless marked ones follow it. Such a pair is a torn line.

**Test.** `ship.TestRandomHistoriesCountEachRequestOnceOrMarkItsTime`, `TestTheLastSecondOfAnImportIsAGapIfALogIsSkippedInIt`, `TestTheFirstLineOfASpoolCountsAfterZeros` and `TestTwoLinesThatAreCutInsideTheirRequestsAreAGap`.

**Cost, and what is left.** A power cut that tears a spool's very first line may be a gap. The suite plays 200 seeds, and `-histories` gives more.
