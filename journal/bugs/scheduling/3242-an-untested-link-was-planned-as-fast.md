# An untested link was planned for at a rate that it could not use

**How it showed.** In a large fleet's first seconds a top 10 took 3.6 s, and a top 1,000 took 5.2. One link then ran out of its share, and held a later question for 4.9 s.

**Found by** `lab sim` with no `--loading`, which starts as a real benchmark does.

**The cause.** A link is held to 128 Kb/s until its test, but plans were told the roster's rate. They gave it the ceilings of a fast link: 40 KB in 20 s, beside 62 KB of its test.

**The fix.** Every plan takes an untested link for 128 Kb/s, as only surveys did.

**Test.** `schedule.TestAnUntestedLinkIsAskedForNoMoreThanASlowOne`.

**The cost.** A very large question in those seconds may look longer than it will be.
