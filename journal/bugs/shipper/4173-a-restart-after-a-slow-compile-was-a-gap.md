# Bug 4173: A restart after a slow compile was a gap

**Found by** a model testing the fixes to the caches, from a test that sometimes failed.

**How it showed.** Varnish was killed 17 s into its first compile, and started again at once. It had never served, but the branch got a lasting gap.

**Cause.** The logger kept one clock for whichever start it awaited. Unless it looked between the stop and the start, the new start inherited the time of the old one.

**Fix.** Each start has its own time to come into sight.

**Test.** Two more stories in `varnish.TestOnlyAStartThatMayHaveServedUnseenIsALoss`.

**Cost.** None.
