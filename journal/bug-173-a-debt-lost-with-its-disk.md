# Bug 173: a loss that only a gap had shown was forgotten with the disk

**How it showed.** A branch acknowledged batches while it was cut off, and was rolled back. A producer's gap showed the loss, and the coordinator listed the branch as `behind`.
The disk went back again before any replay, and the same coordinator counted it in an exact answer. It lasts until a producer sends again and so shows its gap again.

**Cause.** A standing says only that the branch is behind, and not what it owes. A debt that a gap has shown never enters the mark, so only the branch's disk has it.

**Still open.** No fix has been tried, since it changes the wire. The design:

- The standing of a branch that is behind carries what it owes, and the coordinator raises the mark by that, in the standing's epoch. Any later disk is then told of the debt, and waits for its other producers too.
- A gap may be a producer's mistake. It must not enter the mark beyond what `accept-loss` can clear: an acceptance must forgive the epoch that raised it, at every coordinator, and no late standing from before the acceptance may bring it back.
- The border must check the owed names and numbers as it does progress, within the same 128 KiB. A mark that only a debt has raised must not vouch for a restore.

**Test.** `coordinator.TestALossThatOnlyAGapHasShownOutlivesTheDisk`, which is marked.

**Cost.** None so far. If a branch that is `behind` loses its disk again, have its producers send again before trusting an answer.
