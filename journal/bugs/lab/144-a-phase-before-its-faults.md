# A benchmark's phase could begin before its faults

**How it showed.** With six runs on three cores, `TestARecordIsCheckedAfterAPowerLoss` failed once in twelve: a region was to be cut off, yet an answer about all branches was exact. The cut had come 53 ms into the phase. One seed in ten has such a question in the first 20 ms.

**Found by** `TestARecordIsCheckedAfterAPowerLoss`, on busy cores.

**Cause.** The hub named a time for the faults and started the clock then. Each host began them by a timer of its own, which is late on busy cores.

**Fix.** A host sends a bulletin as soon as the faults are in force, and the hub waits for all of those, for up to two seconds.

**Test.** `bench.TestAPhaseWaitsForAHostThatIsLateWithItsFaults`. The seed alone, 1799163988462796217, does not show the bug: twelve runs with it passed before the fix, and twelve after.

**Cost.** The clock starts after the faults, by the slowest host's delay and up to 50 ms. A fault that is timed within the phase, such as `kill-coordinator`, comes earlier on that clock by as much, so the time to recover from it reads lower by as much.
