# Bug 1056: traffic from before counting began was taken for none

**How it showed.** A comparison with a time before counting began gave exact, certain rises. With that window counted in part, flat traffic showed ×85.

**Found by** a model testing the console.

**Cause.** The earlier window's `late_start` was only a note, unless no branch at all had counted. No caveat reached a rise.

**Fix.** The coordinator refuses an exact ranking by rise if nothing was counted in the earlier window. Otherwise `client.Answer.Comparable` decides, for the table, CSV, Prometheus and the console: unless both windows were counted alike, the earlier count has no upper bound, changes and rises are unknown, and no row is certain.

**Test.** `console.TestOnlyLikeWindowsGiveARiseOrAChange`, `TestTheExportBoundsNoEarlierCountAfterALateStart` and `e2e.TestComparingWithYesterday`. `console.TestTheConsoleSaysWhatTheCommandLineSays` holds the table and CSV to the console.

**Cost, and what is left.** One new shop makes the fleet's changes unknown until it has counted through the earlier window, unless `where` leaves it out. The JSON of a partly counted comparison stays exact on what was counted, with `before.late_start` beside it.
