# Bug 515: old tips piled up in a mark's records, and a restart found no room for them

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** A branch's disk was restored, wiped or swapped 20 to 40 times, each time with a faithful replay and exact answers. After a plain restart of a coordinator, the branch owed `~untraced` until `accept-loss`. No answer was wrong.

**Found by** the tester of the fix of [bug 494](../store/494-new-batches-passed-for-a-replay.md).

**Cause.** A mark that crosses 2 KiB moves between two records ([bug 332](332-an-accepted-loss-came-back.md)), and the one that it leaves keeps its last tips. When the mark returned, it was merged with those.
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

## With etcd they still piled up

**How it showed.** A tester with two coordinators and 9 producers saw `~untraced` in 3 of 46 runs, after 18 to 37 disks, twice with no restart.

**Cause.** With 9 producers a mark is small with two tips, so it seldom moves. Once it has, each new process of the branch changes the outline in the large record, and etcd's watch gives that record back with its old tips.
The new disk is still empty and cannot confirm them. So the mark is large again, and is stored with those and its newest: one more for every two disks. One coordinator is enough.

**Fix.** A read leaves out the tips that memory has already merged from that record, or written to it (`unmet` in `roster/moved.go`). It rests on the same rule as the first fix, takes nothing out of a store, and costs nothing.
Memory, the record and what was met must all have one generation. After an accepted loss, memory may have forgiven a tip that another coordinator's mark still holds.

**Tests.** `roster.TestTipsThatEtcdGivesBackDoNotPileUp` failed after 16 disks. `TestATipFromBeforeAnAcceptanceIsNotTakenAsMet` fails without any one of the checks of the generation, in a read or in a write.
With real processes, and two replays cut short to make the mark move, the large record grew to 7 or 8 tips in each of six runs before the fix, and three of them owed `~untraced`. It now stays at 3 tips in all six.
With real losses among the replays, no answer was exact while a batch was lost.

## What is open

A coordinator that starts has met no tips, so it merges those that the mark left behind. If it writes before the branch has confirmed them, they are stored with the newest. With etcd it always does.
Each such start adds a tip, if the disk has been replaced at least twice since the last. Only emptying the record that was left would end that, and that is the fix that gave a wrong answer.
`roster.TestRestartsBetweenReplacedDisksPileUpNoTips` is expected to fail. Real processes, with a restart after every third disk, showed it in one of two runs, after 22 disks.
