# Bug 2155: the judge gave a starved link too little time to recover

**How it showed.** `healthy` broke with seed 958135087. One branch was `late` until 14.5 s after its link had been slowed for 2 s. No other was.

**Found by** the lab's check on four busy cores.

**Cause.** The judge gave every fault 10 s to pass. But a link that falls to 32 Kb/s overspends its share, and the test that restores its rate waits for room ([bug 59](../link/059-no-way-back-from-a-throttle.md)). Until then it has slowed, which is evidence under P170.
That needs no load. On a simulated clock, 36 faults at 32 Kb/s left the link slowed for up to 22 s, and 72 at 128 Kb/s or more for up to 5 s. The record did not have the fault's rate, so we infer that it was 32.

**Fix.** The record has the rate. A fault below 128 Kb/s gets the share's window of 20 s more, and every other has 10 s, as before. To test sooner would pass the share on a link that is still slow, so that was not tried.

**Test.** `check.TestOnlyALinkThatWasBelowTheSlowestGetsLongerToRecover`. `protocol.TestALinkIsSoonBackAfterAShortFault` holds the link itself to both times, with no allowance for stalls.
