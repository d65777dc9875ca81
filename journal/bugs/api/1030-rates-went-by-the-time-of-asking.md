# Bug 1030: rates went by the time of asking

**How it showed.** `cached-compare-wrong-change`: a reused answer gave -78% for steady traffic. `held-traffic-wrong-link-share`: a held question gave 216% for a link at 40%.

**Found by** a model testing answers.

**Cause.** Three places each ended an open window at the coordinator's clock, before the question had waited or been answered from an earlier one.

**Fix.** `lengthSoFar` ends it at the middle one of the snapshots, for `length_ratio`, `seconds`, `link_share` and `window_seconds`. The middle one, since one branch may have a wrong clock.

**Test.** `coordinator.TestAWindowLastsUntilItsSnapshots`.

**Cost, and what is left.** An answer with a window sorts one number for each branch: 50 µs for 2,400 (`BenchmarkLengthSoFar`).

The lab's rule `scraped` held `window_seconds` to the time of asking, within a tolerance. It now holds it to the snapshots, within 2 ms. A model checking records against the promises found the same fault in a held comparison (+460%), which this mends too.

We first gave each group of branches its own length. Its `link_share` then did not follow from the answer's `seconds`, as the outside checker noticed.
