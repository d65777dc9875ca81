# Bug 1020: a list that contradicted its report gave an exact answer

**How it showed.** In a unit test, a faulty branch's list of everything lacked one of its own leaders. The answer was exact.

**Found by** a model reviewing the design.

**Cause.** Only the entries that a list had were held against the report. The verdict then kept the larger of two bounds that could not both be true.

**Fix.** A branch is refused if its list passes over an opened item to which an earlier round gave a value. To void the verdict was not chosen: one faulty branch could then take away every answer.

**Test.** `plan.TestAListThatLacksALeaderIsRefused`.

**Cost.** With all of bugs 1000 to 1023, one run of `BenchmarkJobs` on a busy machine had the same rounds as before. For a window's top 100 on 2,400 branches it took 63 µs a branch before and after on mixed traffic, and 84 and 91 on buried. Its links have [the lab's new rates](../link/1017-a-low-rate-in-the-roster.md) too.
