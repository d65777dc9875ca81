# Bug 1559: twins that were polled in step went unnoticed

**How it showed.** `TestTwinsAtDifferentCoordinatorsAreNoticed` once waited its whole minute in vain.

**Found by** a model running the tests.

**Cause.** Since 1360, polls keep exactly to their grid. Two coordinators that polled at the same moment each ended the other's epoch with one version, and such a tie leaves both alive.

**Fix.** A reply that finds another live epoch in the mark moves the next poll by a random time. Taking that epoch for a twin would be quicker, but a mark that was saved late looks the same.

**Test.** The same, which has since passed 16 runs of 16. The cause comes from reading, and no test forces the tie.
