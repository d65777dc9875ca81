# Bug 3342: a test whose coordinator died was never paid for

**How it showed.** A coordinator died during a link's first test, and another took over. The link carried 73% of its rate.

**Found by** a model testing the links.

**Cause.** A test is charged when its last packet is settled. With the connection gone that never happened, and the next connection began another test at once.

**Fix.** A test that has been unanswered for a second, or whose connection has ended, is charged a bucket and a queue. The next waits for a window, and has room kept for it.

**Test.** `protocol.TestATestWhoseCoordinatorDiesIsPaidForAndMadeLater`.

**What is left.** Behind a bucket of 64 KB and a queue of 3 s, a test takes three quarters of the allowance at 128 Kb/s. With a restart in that window, 2 of 2,000 awkward links carried 50.0 and 50.9%.
Those restarts do not wait for room to dial, as a real branch does (`-run Awkward -links 1000 -seed 41`, and 42).
