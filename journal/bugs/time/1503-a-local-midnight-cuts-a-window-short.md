# Bug 1503: a local midnight cuts a window short

**How it showed.** In India, `--since yesterday --until today` ended at 23:30, in the command line and the console. The answer showed that window, but P35 and the help say that widening moves an end only outwards.

**Found by** a model comparing the documents with each other.

**Cause.** Branches kept whole hours of UTC. `window.Resolve` rounded a local midnight down at both ends, so that days did not overlap.

**Fix.** Days are the fleet's, and branches keep an edge at each of its midnights ([decision 3550](../../decisions/time/3550-months-and-the-fleets-zone.md)). No end is rounded inwards any more.

**Test.** `window.TestYesterdayEndsAtTheFleetsMidnight`, and `TestFourteenMonthsThroughRestartsARestoreAndAChangeOfZone`, which ends in that zone.
