# Bug 1853: traffic lacked its caveats

**How it showed.** A standing question about traffic had `late_start` and `bytes_served` in no scrape. And a region with one shop at 90% and one that had never counted showed a bare 45.8% of its links.

**Found by** a model testing clients and outputs.

**Cause.** Traffic had its own few lines for Prometheus, and the test of bug 1031 covered only rankings. A group did not say how many of its branches began late.

**Fix.** `collectCaveats` serves both kinds. A group has `late_start`, which marks its ratios in the table and the console, and has a series.

**Test.** `coordinator.TestEveryCaveatReachesEveryOutput`, now also for traffic, and `TestAShareOfLinksThatWereNotAllCountedIsMarked`.
