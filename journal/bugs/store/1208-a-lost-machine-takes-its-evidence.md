# Bug 1208: a mark had too little of a machine that went back

**How it showed.** A whole machine went back, with its note, and only a coordinator's mark remembered more. An exact answer could then lack lost batches in the cases below. Tests showed them, and none was run on real processes.

**Found by** models reading the store, as limits of bugs [1135](1135-new-batches-were-forgotten-at-a-restart.md) and [1209](../fleet/1209-a-fast-clock-forgave-later-batches.md).

| Case | Fix | Test |
| --- | --- | --- |
| The producer went back too, and made the very same batches again: over several runs, after a revert with memory, or beside over 512 producers. | An origin is now a batch's own and not its run's, and depends on the nanosecond of its arrival. Each claim has the last four, and the lineage's digest covers all. A claim also fails if each of the four came as a retry of the newest batch. | `TestNewBatchesOfAnEarlierRunDoNotPassForAReplay`, `TestNewBatchesOfAMachineThatWentBackAreNoReplay` |
| It was reverted with its memory, and took over 16,384 batches before it met a coordinator. | The store logs how far coordinators have seen it. It keeps the first 1,024 digests after that, and holds no tip from the rest of that stretch (`unseen.go`). | `TestARevertIsNoticedAfterAnyNumberOfBatches`, `TestOnlyTipsThatWereShownAreHeldAfterALongTimeOutOfContact` |
| A lost batch had late lines or a gap, and its claim had no hindsight. | A log's claim always has one now, so a loss under a claim without it has no beginning. An upgraded folder's hindsights cover its old flaws. | `TestAClaimWithNoRoomForAHindsightHidesNoLateLines`, `TestAnUpgradedClaimAllowsForTheLateLinesOfBefore` |
| A slow coordinator dated a mark before an acceptance that it followed. | One whose clock has no majority takes the branch's time, if that is later. A start ignores marks from the future when it decides whom to wait for. | `fleet.TestASlowClockDatesNoBatchesBeforeAnEarlierAcceptance` |

**What was rejected.** To count every dropped digest as another would put a sound branch behind for any coordinator that had been away. To fail a claim at two retries doubted the short replays of two tests, whose producers call each batch their newest.

**Cost.** `BenchmarkNewBatches` took 57, 56 and 54 µs before, and 68, 61 and 57 after, in turns on a busy machine. A new batch logs 6 bytes more, and a claim has about 15 more. Its 4 bytes of memory broke the limit of `TestWholeLives`, so trails now grow by an eighth at a time. A write-off under a log's claim of `4b159d91` spoils all earlier windows.
A mark has room for the origins of about 2,000 producers, or 1,600 with eight counters. With more, a replay without the note needs `accept-loss`. So does a note that goes back by itself into such an unseen stretch.

**What is left.** If the last four new batches reach the old disk with no header, it takes them for a replay: see `docs/disks.md`. If it meets only a coordinator that lacks the mark, and takes 16,384 batches more, the lost tip passes for an old one, though its numbers are still owed: see [bug 1607](1607-an-old-digest-is-not-kept.md). A slow coordinator and a slow branch are two clocks that agree.
