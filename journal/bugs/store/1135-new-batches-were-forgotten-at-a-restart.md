# Bug 1135: a restart forgot which batches were new

**How it showed.** A job added 1 at each run. After five runs its machine went back to the second, it ran three more times while cut off, and the branch restarted. The answer was exact with 6 for 9. This is [bug 494](494-new-batches-passed-for-a-replay.md), whose origins [320](../../decisions/store/320-repairs-by-evidence.md) had removed.

**Found by** a model testing the known issues.

**Cause.** Only the process knew which batches had been called new.

**Fix.** The store logs which run took which numbers as new, and a claim has the newest such origin. Two runs that each took one number as new fail the claim, in `BearsOut`.

To keep only the disk's own record would also doubt a folder that returns after its batches were replayed to another, as after a late mount. A new field of the claim would be dropped by coordinators of `4b159d91`, so the origin follows the counters in `later`, which they pass on unread.

**Still open.** Digests alone decide if no number of the claim's last origin came to this disk as new, if the lost disk had its batches only from a replay, if a run was reverted with its memory and has ended since, or if the branch has over 512 producers. [Bug 1207](1207-a-replay-forgot-which-batches-were-new.md) mends the second, and [1208](1208-a-lost-machine-takes-its-evidence.md) has the rest.

**Test.** `store.TestNewBatchesDoNotPassForAReplayAfterRestarts`, in place of the twin test that asserted the miss.

**Cost.** One event for each producer in each run, and 12 to 15 bytes in a claim. `BenchmarkNewBatches` took 57, 58 and 67 µs before, and 53, 59 and 60 after, in turns on a busy machine.

A producer that goes back with the disk and makes the very same batches again from its source now needs `accept-loss` after a restart too.
