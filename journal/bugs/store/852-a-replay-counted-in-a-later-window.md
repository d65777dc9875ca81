# Bug 852: a replay counted in a later window

**How it showed.** After a replay and `accept-loss`, old requests led the present window as certain (`replay-in-accepted-window`).

**Found by** a model testing restores.

**Cause.** An acceptance cleared the only record of the replay.

**Fix.** A loss records the batches that may be replays without times, whether they came before it was found, during it or after the acceptance. A window that has one, and starts within the loss, is refused.

**Test.** The model `TestWindowsHoldTheirOwnRequestsThroughAnyLoss`, and `TestAReplayNeverCountsInALaterWindowOfAnAcceptedLoss`. `TestOnlyTheSameBatchesPayForLostOnes` and `TestOnlyAReplaySpoilsWindowsAfterAnAcceptedLoss` expected counts in such a window, and now expect the refusal.

**Cost, and what is left.** The branch has no bounds in those windows.
