# Bug 2122: a copy within one second passes for traffic

**How it showed.** A client fetched the same three URLs twice in a second, and the log was rotated between. A first run left out one round, with a gap (`poller-across-rotation-is-a-copy`).

**Found by** a model testing access logs and imports.

**Cause.** The fix of [bug 1902](1902-overlapping-files-at-a-first-run.md) took any three lines that end one file and start the next for a copy.

**Fix.** Those lines must have more than one time.

**Still open.** That undoes a part of the earlier fix: lines of one time that a person has copied count twice again. The two histories leave the same bytes, and only the rotation is plain use.

**Test.** `ship.TestRequestsRepeatedAcrossARotationAreNoCopy`. Its twin, "from within the last second" in `ship.TestAPieceOfAnotherFileCountsOnceAtAFirstRun`, is expected to fail.

**Cost.** Up to a chunk of shared lines is parsed once more.
