# Bug 4603: one slow link holds up the totals of every shop

**Found by** a model running `treetop lab check`.

**How it shows.** One link's test is spoilt, so it counts as 128 Kb/s. Headquarters then stores one period in 1.25 s for the whole fleet, so a year's backlog takes ten minutes. A shop that loses its disk meanwhile has less stored. No number is wrong.

**Cause.** The keeper asks all branches about a period at once, and then rests for as long as keeps it within a fiftieth of the slowest link.

**Left to try.** No fix has been tried. Resting only for the branches that were asked would not help, since the slow one is asked with the others. It needs a pass of its own, at its own pace, and each record would then be written twice.

**Test.** `TestASlowLinkDoesNotHoldUpTheTotalsOfOtherShops`, which is expected to fail.
