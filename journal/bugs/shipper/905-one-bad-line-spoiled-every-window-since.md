# Bug 905: one bad line spoiled every window since

**How it showed.** A torn line of May 2015 made a gap from then until today.

**Found by** a model trying the sample log.

**Cause.** The next line was a few seconds older, and a gap that ends before its start is taken for a clock that was set back. A bad line at the end of a reading also lasted until now.

**Fix.** The gap spans both neighbours, in either order. In a backlog its end waits for the next reading.

**Test.** `ship.TestABadLineOfAnOldLogSpoilsOnlyTheTimeBetweenItsNeighbours`.
