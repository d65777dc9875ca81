# Bug 1072: the test of analysts shared its process with simulations

**How it showed.** `TestAnalystsAreAnsweredAndChecked` had 2 of 120 questions refused, with seed 1799483842816207602. Its emulator was up to 80 ms late, on links of 10 ms.

**Found by** a model running the tests.

**Cause.** By inference: the simulations in the same process made the links late, so the first burst of questions queued for 1.8 s. It was not reproduced.

**Fix.** The test runs before those. Its workload and demands are unchanged.

**Test.** The same.

**Cost, and what is left.** A busy machine can still make the links late. One of the refusals took 1.75 s, which was not traced.
