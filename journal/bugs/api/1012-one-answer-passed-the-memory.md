# Bug 1012: one answer took twice the memory

**How it showed.** In the case `one-answer-passes-memory`, a top 10,000 of long keys full of ampersands took a coordinator with `--memory 256` to 596 MiB.

**Found by** a model testing the clients.

**Cause.** Each ampersand became six bytes. The encoder's buffer doubled up to the whole reply, which was then copied twice.

**Fix.** The items are encoded one at a time into a buffer of their size, with no escapes for HTML. So a key at most doubles.

**Test.** `engine.TestAnAnswerTakesLittleMoreMemoryThanItsText`.

**Cost.** None shows: `BenchmarkAnswer/write` took 1.04 and 1.03 ms before, and 0.89 and 0.82 after, on a busy machine.
