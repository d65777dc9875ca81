# Bug 290: a stall during a link's test lets it be used beyond the share (open)

**How it shows.** On a busy machine, one link in a fleet of 2,400 carried 58% of its rate for 20 s, and one in a fleet of 60 carried 65% ([the eighth check](255-the-eighth-check.md)). Both were policed, with 128 Kb/s up.

**Cause.** On the virtual clock, a stall of 160 ms during the branch's first test gives up to 59% on such a link, and a rate of twice the real one. Probably the policer's bucket fills during the stall, so that the next packets pass too close together.
That this is what happened in those two runs is an inference: their logs were not kept. A delay on the path alone did not do it.

**What was tried.** Nothing yet. A branch could throw away a test in which it sent a packet much later than it meant to.

**Test.** `protocol.TestTheShareHoldsAfterAStallDuringTheTest`, marked as expected to fail.
