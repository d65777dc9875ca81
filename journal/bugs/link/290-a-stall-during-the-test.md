# Bug 290: a stall during a link's test let it be used beyond the share

**How it showed.** On a busy machine, one link in a fleet of 2,400 carried 58% of its rate for 20 s, and one in a fleet of 60 carried 65%. Both were policed, with 128 Kb/s up.

**Found by** [the eighth check](../../checks/255-the-eighth-check.md).

**Cause.** Once a link has fallen behind, the test takes its rate from the packets that follow. A sender that stalls just then lets the policer's bucket fill, so those packets pass together. A receiver that stalls times many packets at once.
On the virtual clock, one stall of 160 ms had a link rated at up to eight times its rate. That this is what happened in those two runs is an inference: their logs were not kept.

**Fix.** The test is not thrown away, since a branch cannot see its coordinator's stalls, and a busy host would never finish one. Its times are taken so that a stall can only lengthen them:

- The rate since the link fell behind is never above the rate since one acknowledgement earlier, which includes any stall that bunched the first packets.
- That time is the longer of the two hosts' measures. If packets were bunched, one is taken off for what the bucket may still have held.
- The time of the whole test is checked against when its packets left, and when they were acknowledged.

We tried 64 kinds of link with one stall of 20 ms to 1.5 s at either host or both, and with stalls that never end: 227,000 runs. None was rated over 1.02 times its rate.
Without stalls and with one coordinator, the mean result is as before. With three it is lower, as the cost says.

**Test.** `protocol.TestTheShareHoldsAfterAStallDuringTheTest` and `protocol.TestNoStallMakesATestShowTooMuch`.

**Cost.** A test with a stall in it can show too little, as it could before. After a stall of 160 ms at both hosts, 7.8% of results are under 70% of the rate, where 7.1% were. Such a link is tested again after a minute.
With three coordinators and no stall, real processes usually rated their links 0 to 7% lower than before. A policed link of 256 Kb/s was rated at 128 to 168 Kb/s, where it had been 181 to 206.
