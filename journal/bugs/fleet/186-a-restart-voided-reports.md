# A coordinator's restart left a branch unbounded

**How it showed.** `treetop lab check --full --rogue --branches 6 --seed 7` found `stays-bounded` broken three times in 2,583 answers. A coordinator that had lost its disk counted a branch on an empty disk.
The branch then went back to a copy on which a loss had been accepted, and was behind. Its reports bounded it until the coordinator restarted, and from then on every upper bound was `null`.

**The cause.** An acceptance from another history voids no report, so the mark's generation had risen and its `Since` had stayed 0. A start merges each stored mark into an empty one.
Any higher generation forgives an empty mark, so `Since` became 1.

**The fix.** A ledger that has no mark of a branch takes `Since` from the stored one.

**Test.** `TestARestartVoidsJustTheReportsThatWereVoid`.

**The cost.** None.

**What is not claimed.** `Since` speaks only for the epochs that its mark knew. If a coordinator missed an acceptance and kept its views, and every mark that knew their epoch is lost, they hold until the branch is counted again.
That is what is left of [bug 42](../scheduling/042-report-from-before-an-accepted-loss.md). It was found by reading, and an old `fleet.db` did the same before this fix.
