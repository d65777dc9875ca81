# Bug 515: old tips piled up in a mark's records, and a restart found no room for them

**How it showed.** A branch's disk was restored, wiped or swapped 20 to 40 times, each time with a faithful replay and exact answers. After a plain restart of a coordinator, the branch owed `~untraced` until `accept-loss`. No answer was wrong.

**Found by** the tester of the fix of [bug 494](bug-494-new-batches-passed-for-a-replay.md).

**Cause.** A mark that crosses 2 KiB moves between two records ([bug 332](bug-332-an-accepted-loss-came-back.md)), and the one that it leaves keeps its last tips. When the mark returned, it was merged with those.
Its tips no longer said that they include the old ones, so both stayed. `fleet.db` is read only at a start, so nobody asked the branch about them, and each return added more. A mark has room for 8.

**Tried, and undone.** A write to `fleet.db` gave each record the tips that memory had for it, and the record that was left got none. On real processes that ended the pile-up.
But a tester then got a wrong exact answer from it, twice in two runs. A load can move a mark to its other record without marking it as unsaved. A neighbour's write then emptied the record that had the newest tip, and the other was not written.
That was worse than a needless `accept-loss`. The same fix, with both records always in one write, could still not reach etcd. Whether its test with etcd failed depended on the order in which the records were read, which is random.

**Fix.** No record is emptied. The ledger remembers which tips it has read from each record or written to it, in each store. Memory stands for those, unless a loss was accepted since.
When a mark that has moved is written whole, those tips are taken out of the record that gets it, in the same atomic change (`roster/moved.go`).
A tip that another coordinator has just stored stays, and so do those of the record that was left. So each record by itself loses nothing, and that holds in etcd too.

**Tests.** `roster.TestARestartAfterManyReplacedDisksOwesNothing` and `TestManyDisksThatEachLastOnePollOweNothing`.
`TestNoWriteOfAMovedMarkLosesATip` has two coordinators write, read and restart at random beside a neighbour, and fails if a write takes out a tip that its writer had not met.
With real processes, a branch of 14 producers owed `~untraced` after 45 disks and a restart before the fix, and owes nothing now.

**Cost.** A few hundred bytes of memory for each branch. After a restart the branch is still asked about the tips that its mark last left behind. Tips that had piled up before the upgrade can still need one `accept-loss`.
