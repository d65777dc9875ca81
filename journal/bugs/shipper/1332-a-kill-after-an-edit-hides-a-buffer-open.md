# Bug 1332: a kill after an edit hides a buffer (open)

**How it showed.** An exact answer lacks requests. `buffer=` is taken from a followed log's settings with no reload, and nginx's workers are then killed.

**Found by** a model testing the mends of logs.

**Cause.** The mend of 1262 goes by the settings' file, and not by the workers that 1272 remembers.

**Fix.** None has been tried.

**Test.** `TestAKilledWorkerIsFoundThoughItsBufferWasEditedOut`, which is expected to fail.
