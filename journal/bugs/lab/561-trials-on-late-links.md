# Bug 561: the check took a busy machine for a hidden round

**How it showed.** `TestFleetKeepsItsPromisesInEachSequence` ran only on request, because it could fail on a busy machine. Run there, it broke `three-rounds` in 3 of 47 runs.

**Found by** running it with the race detector, several at once, beside other tests on 32 cores.

**Cause.** The timed questions take any 800 ms beyond their rounds for one more round trip. Two things added that much.

- An answer waits for syncs. On the shared disk, what came after its job took 0.25 s at the median, and over 0.8 s in one asking of ten. In memory the median was under 0.01 s.
- The links are emulated in the test's own process. When that is starved, their round trips are longer than 800 ms. A branch's test of its link then also seems to show too little, and the share holds replies back for up to 20 s.

**Fix.** The emulator already records how late it is. An asking during which it dropped a packet, or sent one over 50 ms late, is not among the four that count, up to 16 in all. An answer must still fit the same limit, and lateness cannot make a hidden round fit.
Its second reader notes that a round which is hidden only now and then has more askings to be lucky in, while the links are late.
The test now always runs. It keeps its fleets in `/dev/shm` if that has room, and runs them in turn. Its seeds, faults and limits are as they were, and the four planted bugs of the sequences are found there too.

**Test.** `check.TestATrialDoesNotCountAskingsOnLateLinks`. Each run below has both fleets, and a new seed.

| Runs | Load | Failures |
| --- | --- | --- |
| 11 on the disk, both fleets at once | up to 630 | 1 of `three-rounds`, and [bug 560](../fleet/560-a-renumbered-roster-was-no-news.md) |
| 36 in memory, both fleets at once | 350 to 720 | 2 of `three-rounds`, 1 of `refuses-soon` and 1 of `scraped` |
| 48 with the fix | 100 to 1,010 | [bug 562](562-last-was-counted-from-the-sending.md) |
| 18 with that fixed too | 120 to 240 | none |

**What is left.** The failures of `refuses-soon` and `scraped` came within 15 s of each other, while 24 fleets ran at once. A refusal took 1.3 s, and two readings of a coordinator's clock seem to have been 0.28 s apart.
Those limits stand, so a machine that is starved enough can still fail this test, as it can `TestFleetKeepsItsPromises`.

**Cost.** The package's tests take about 100 s more. On a busy machine, a real breach takes up to four times as long to report.
