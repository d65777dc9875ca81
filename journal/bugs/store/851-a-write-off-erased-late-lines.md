# Bug 851: a write-off erased late lines

**How it showed.** A second log sent a backlog, which made an old window incomplete. After a restore and `accept-loss` that window was exact without it (`late-lines-written-off`).

**Found by** a model testing restores.

**Cause.** A loss began at the last surviving batch of any producer, but a lost batch can speak of earlier times.

**Fix.** Each log's producer keeps the time of its last line, and a loss that is written off begins there.

**Test.** The model `TestWindowsHoldTheirOwnRequestsThroughAnyLoss`, and `TestAWrittenOffLogLosesItsWindowsFromItsLastLine`.

**Cost, and what is left.** If all batches of a producer are written off, every earlier window lists the branch, with its counts and finite bounds: nothing says whether it had a log.
