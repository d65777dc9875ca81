# Bug 19: new batches under lost numbers hid a loss

**How it showed.** A machine went back to a snapshot, producer and all, and sent new batches under the numbers of the lost ones before its link was up. The coordinator counted it as whole.
So it did for a disk from before an accepted loss, which also answered 200 to new batches and dropped them.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** A mark held the last batch number of each producer, and two copies of a disk go on from the same numbers.

**Fix.** Marks now compare [histories](../../../docs/internals/disks.md#lineages). Each process starts a run with a random id, and a mark keeps the run and `seq` that it saw until a branch says that its own runs lead through them.
A branch that cannot say so is told a digest of each producer's batches, and only a replay with the same digest pays that debt. A shipper that finds another batch under the number of its newest reports its own as lost. Bugs 22 and 25 to 28 are mended by the same means.

| Other options | Why not |
| --- | --- |
| Digests alone | A branch would need the digest at every number that any old mark may hold, and so for every batch. Nor do they show that a faithful replay has moved batches to other windows. |
| Runs alone | No replay could ever pay a debt. |
| An id for each folder | A copy of the folder has the same one. |

**Test.** `test/e2e/disks_batch_numbers_test.go`, `ship/restore_test.go`, `store.TestOnlyTheSameBatchesPayForLostOnes`, `lineage/tips_test.go`.

**Cost.** Format 5: up to 20 bytes more for each batch in the log, and in `state` up to 175 KB for the history and as much for each busy producer. A poll and its reply, with one busy producer, take 67 bytes where they took 32.
Each mark has a tip. With 16,384 busy branches, one of two coordinators wrote 43 MB to etcd in a minute (`-run LargestFleetsMarks -soak 62s`), where journal 205 had 19 MB. The figures for an hour in the docs are scaled from that.
A replay that adds other values to the first two counters than the lost batches did now needs `accept-loss`. So does one that gets over 16,384 batches past the mark before the branch meets a coordinator.
Batches from before the upgrade are still compared by number.

**A rogue's claims.** Replies with one `seq` and ever new producers each passed the border, and their claims added up in the mark: 3.4 MB after 30 polls. A tip now has only the claims that its progress has. Test: `fleet.TestARoguesClaimsDoNotAddUp`.

**Stories.** `fleet.TestStories` runs a real store and two coordinators' marks through random restarts, copies, replays, reused numbers, late replies and acceptances. `-stories 1000` tells more of them.
