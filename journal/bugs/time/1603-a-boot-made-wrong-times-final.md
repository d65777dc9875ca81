# Bug 1603: a boot made wrong times final

**How it showed.** Every clock of a fleet was two hours wrong for six hours, in which a branch's machine booted. Once they were right again, up to nine hours stayed exact with other hours' counts. The manual allows that only while the error lasts.

**Found by** a model reading the timeline. It was shown on a store with simulated clocks, and not on real processes.

**Cause.** Times stay provisional for a day after two agreements contradict each other. A boot made them final, and forgot the contradiction.

**Fix.** The timeline keeps a contradiction across boots, and a further step within its day puts all times since then in doubt. A boot within a day of a step back does so too, since that step may have been undone while the machine was off.

**Test.** `TestABootMakesNoWrongTimeFinal`.

**Cost, and what is left.** Such a boot costs the edges since the step back. A wrong step forward that is undone while the machine is off leaves the readings of a pause and a shorter night, so those windows stay shifted ([1608](1608-a-fast-fleet-is-mended-while-off.md)). So do those of an error that lasts over a day.
