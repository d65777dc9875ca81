# Bug 850: a loss after blank batches

**How it showed.** A backup had only blank batches. After its restore, a window over the lost requests was exact and empty (`loss-after-blank-batches`, `blank-backup-replayed`).

**Found by** a model testing restores.

**Cause.** A window passed for earlier than a loss if its end had a lower seq. Blank batches raise the seq, but are placed at no time.

**Fix.** A baseline counts the blank batches after it, and `placedAfter` asks for a placed batch between the edge and the loss. To move the start of the loss instead would have missed a loss that is found after new batches.

**Test.** The model `TestWindowsHoldTheirOwnRequestsThroughAnyLoss`, and `TestALossAfterBlankBatchesSpoilsItsWindows`.

**Cost, and what is left.** One binary search for each loss in a windowed question, and none without a loss. A baseline that an earlier build had ended lacks the count. As 64 bits the count took `TestWholeLives` up to 2 KB over its memory limit, so it has 32, which fit in the padding.
