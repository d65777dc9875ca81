# Bug 4284: a later import's line spoils another log's window

**Found by** a model testing the fixes of bugs 4262 and 4265.

**How it shows.** Two live logs are imported, and then imported again. A line that has come since is older than the other log's imported lines. It counts, but the window in which the first run ended is incomplete, and so is its own. The command says so, and exits with 1.

**Cause.** A batch is never placed before the last one.

**Tried.** A gap in place of the line spoils only its own window, but the totals then lack it.

**Test.** `TestALineThatComesAfterAnotherLogsNewerOnesSpoilsNoDayOfThose`, which is expected to fail.
