# Bug 1604: a busy coordinator had no copy of its heads

**How it showed.** A coordinator was killed within 2 s of an answer, and its file of heads was damaged. It dropped its views, so a branch that was away had no bounds.

**Found by** a model testing the fix of [bug 1406](1406-one-file-of-heads.md).

**Cause.** The copy is made only when the heads are at rest, since a second sync would double an answer's wait for a slow disk.

**Fix.** The file has the heads twice, each with its checksum, under one sync.

**Test.** `engine.TestViewsOutliveABadSectorInTheHeadsOfABusyCoordinator`.

**Cost, and what is left.** Twice the bytes for each save, which was not timed. If that whole file is lost, the bounds still are, which is part of [bug 224](224-a-floor-above-every-bound.md).
