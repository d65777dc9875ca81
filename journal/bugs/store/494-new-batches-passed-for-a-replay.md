# Bug 494: new batches with the contents of lost ones pass for their replay

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** A job added 1 to one key at each run. After five runs its machine went back to a snapshot from after two, and it ran three more times before the link was up. The answer was exact, with 5 for 8.

**Found by** the tester of the clients.

**Cause.** The batches came with `Treetop-New-Batch`, but the branch heeded that only for a number that it already owed. Told of the mark later, it compared only digests, and those were equal.

**Fix, within one process.** A branch remembers each producer's first batch that came as new and was not empty. If it is then told of another history that has that number, it waits for `~reused`.
That history cannot have replayed the batch, since the process that first took it is still running.

To keep just that record over a restart failed `TestNewBatchesThatWereReplayedFaithfullyAreNotDoubted`:
a disk that returns after its batches were faithfully replayed to another has the same record, and is told a claim with the same digest.

**Fix, across restarts.** A batch is new only once. So the branch logs each batch's *origin*, which is the run that took it as new, and a claim has the origin of its last batch that is not empty.
If the branch has another origin for that batch, the two are different batches, and it waits for `~reused`. A replay has no origin, nor has a claim that an earlier build made or passed on, so neither is doubted.

**Fix, for retries.** A retry has no header, so it had no origin. Now a batch also has its run for an origin if that run has taken a new batch of the producer before it.
If two runs each give one number an origin, the later of them has still taken a new batch under a number that was used. After a gap the batch may be a replay to a process that was reverted, and gets none.

**Fix, for many restarts.** Only 16 changes of origin were kept. Now an origin is kept as long as the digests of its batches, and a claim that is older than those was always doubted.
With real processes, the answers had been exact with 6 for 9 after a retry, and with 26 for 29 after 20 more restarts. Both branches now wait for `~reused`.

**Fix, for a retry after a start.** Only the last lost number was compared, so one retry hid all the new batches before it. A claim now also has the first number of its origin, in `origin_from`, and any of those numbers with another origin is doubted.
That is what the tips in between would have shown, had a coordinator kept them. It takes 2 to 5 more bytes in a reply for such a claim, and counts as 35 in a mark, so origins are dropped from about 750 producers on.

**Fix, for earlier origins.** A claim now also lists the origins before its last, in `earlier`, as far as 32 bytes go, which is usually four. Any of their numbers with another origin is doubted too.
With real processes, where the lost disk ended with a retry after a start, the answer had been exact with 6 for 10. The branch now waits for `~reused`, and a true replay is still exact, also with an earlier build at either end.

**Fix, for a revert with memory.** Such a process repeats its run, so its origins agree with the lost ones. Each new batch now also gets a random *tag*, and a claim has that of its last batch that is not empty.
If the process has another tag for that number, it waits for `~reused`. Tags are kept in memory, which is just what such a revert keeps. To log them would take an entry for each batch.

Neither is compared unless the branch is told of a history that is not its own, so a plain restart, cut or upgrade meets neither.

**Still open.** An origin is missing or the same in these cases, and the digests then decide as before.

- The producer sends no such header. Its new batches are then the very requests that a replay would be.
- A process was reverted with its memory, and a tag is missing: the last lost number came to either side in a retry, or either has restarted since, before it met a coordinator.
- The branch has over 256 producers, and the case needs a tag or an earlier origin. Its claims have neither, since those of thousands would pass the limit on a reply.
- The branch has restarted, and a node runs an earlier build.
- The branch has restarted, and each lost number came to one of the disks in a retry, before any new batch of that run or after a gap in it. Numbers from before the origins that the claim lists do not count.
  Such a retry is just what a replay to an old disk looks like. To give it the origin of the run before failed `TestNewBatchesThatWereReplayedFaithfullyAreNotDoubted`.
  A longer list would cost bytes in every reply, and would not help if all the lost numbers came so.

**Test.** `store/evidence_test.go`, in which `TestNewBatchesWithoutTheHeaderDoNotPassForAReplay` and `TestNewBatchesWithNoOtherOriginDoNotPassForAReplay` are the open part. `store/tags_test.go`, `wire/origin_test.go` and `lineage.TestTagsAndEarlierOriginsAreDroppedBeforeOrigins`.

**Cost.** A producer that goes back with the disk, and makes the very same batch again from its source, now needs `accept-loss`. It did already if the link was up first.
So does a process that keeps running while its batches are replayed to an older copy of its folder.
So does one that is reverted with its memory, sees no gap, and is replayed what a later run took before it meets a coordinator.
A producer that keeps `Treetop-New-Batch` on a retry to an old disk, against the header's rule and as `curl --retry` would, now has the branch wait for `~reused` after a restart.
A claim with an origin takes 5 more bytes in a reply and up to 20 in a mark. Those count towards the mark's limit, so a branch with hundreds of such producers has room for fewer tips.
Origins share the 128 KiB of the later counters' digests and are dropped first, which needs over 900 producers. The largest tip is thus no larger than before.
The log gains an event for a producer's first new batch in each run, and one if a retry comes before that. `state` gains `origins`, with about 35 bytes for each such event among the batches that still have digests.
A process that is reverted with its memory needs `accept-loss` also if the last lost batch was on its way at the snapshot, and so is taken as new twice.
A tag takes 5 more bytes in a reply and 17 in a mark, and 4 bytes of memory for each batch that has a digest. Earlier origins take up to 34 in a reply and 56 in a mark.
Both count towards the mark's limit, and are dropped before any origin is. An earlier build ignores both.

**Tests that are gone.** Commit `d4c93f35` took out `TestNewBatchesWithNoOtherOriginDoNotPassForAReplay`, `TestNewBatchesWithoutTheHeaderDoNotPassForAReplay`, `TestTagsAndEarlierOriginsAreDroppedBeforeOrigins` and `store/tags_test.go`. Commit `9abf8dc8` took out `wire/origin_test.go`.
