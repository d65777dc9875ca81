# Bug 515: old tips piled up in a mark's records, and a restart found no room for them (open)

**How it showed.** A branch's disk was restored, wiped or swapped 20 to 40 times, each time with a faithful replay and exact answers. After a plain restart of a coordinator, the branch owed `~untraced` until `accept-loss`. No answer was wrong.

**Found by** the tester of the fix of [bug 494](bug-494-new-batches-passed-for-a-replay.md).

**Cause.** A mark that crosses 2 KiB moves between two records ([bug 332](bug-332-an-accepted-loss-came-back.md)), and the one that it leaves keeps its last tips. When the mark returned, it was merged with those.
Its tips no longer said that they include the old ones, so both stayed. `fleet.db` is read only at a start, so nobody asked the branch about them, and each return added more. A mark has room for 8.

**Tried, and undone.** A write to `fleet.db` gave each record the tips that memory had for it, and the record that was left got none. On real processes that ended the pile-up.
But a tester then got a wrong exact answer from it, twice in two runs. A load can move a mark to its other record without marking it as unsaved. A neighbour's write then emptied the record that had the newest tip, and the other was not written.
That is worse than a needless `accept-loss`. To mark such a move as unsaved may mend it, but that was not verified.

The fix could not reach etcd, where a write must merge, since a stored tip may be all that is left of what another coordinator saw. Nor can tips that have piled up already be told from those of lost histories.

**Tests.** `roster.TestARestartAfterManyReplacedDisksOwesNothing` and `TestManyDisksThatEachLastOnePollOweNothing` are marked as open.
