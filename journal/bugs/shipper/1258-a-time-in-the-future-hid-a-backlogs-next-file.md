# Bug 1258: a time in the future hid a backlog's next file

**How it showed.** In seed 971 of the random histories a gap lasted one line too long. The live file's lines before it had all been skipped, inside that gap.

**Found by** a model writing the random histories.

**Cause.** A file that ended with a line from the future was taken to end at the time of reading. In a backlog the next file starts before that, and so seemed to repeat it.

**Fix.** Such a file ends at its last line whose time can be right.

**Test.** `ship.TestALineFromTheFutureInABacklogHidesNoneOfTheNextFile`.

**Cost, and what is left.** None.
