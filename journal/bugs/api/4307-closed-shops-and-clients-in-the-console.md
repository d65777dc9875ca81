# Bug 4307: closed shops had no mark, and a client led to itself

**Found by** a model trying the console in a browser.

**How it showed.** Fleet did not mark or find a closed shop that was connected, and sorted closed ones above a full link. A click on a client gave the same row again.

**Cause.** Only a shop that was down counted as closed. A client's key ends in a slash, as a directory does.

**Fix.** Every closed shop has a tag, the filters know it, and those that are off come last. A group that has only itself opens as a key.

**Test.** `TestAClosedBranchIsNoTroubleInTheConsole` and `TestARowWithNothingBelowItOpensItsKey`.

**Cost.** None.
