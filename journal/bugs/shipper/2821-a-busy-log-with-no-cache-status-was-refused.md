# Bug 2821: a busy log with no cache status was refused for good

**How it showed.** `ship --once` of 40,000 real lines in the stock combined format ended with HTTP 431, in this build and in `e805e1da`. The batch was stored, so no later run got past it.

**Found by** a model that wanted to time a large log.

**Cause.** `Batch.MarkPartial` added a counter's name for each line, and the names go in one header. About 8,000 lines filled the 256 KiB that a branch allows.

**Fix.** A name is kept once. A stored batch loses its repeats as it is read, so an outbox that is stuck goes on.

**Test.** `client.TestAPartialCounterIsNamedOnce`.
