# Bug 512: a clock that is far ahead ends a seat of a wiped etcd

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** Coordinator A had run for 15 days. etcd was wiped, and B started on a new folder and was cut off from etcd. A started with its date 15 days ahead, deleted B's [seat](../../../docs/internals/fleet-state.md), and confirmed an edit. B gave exact answers without it.

**Found by** a lead of an earlier tester. Another reproduced it with real processes, and also wrote the fix that was tried.

**Cause.** The fix of [bug 373](373-a-clock-ended-seats.md) ends a seat only if it is also 14 days old by the time that the coordinators have run. That count begins again with an empty etcd and an empty folder, so B's seat looks old beside A's.

**Tried first.** Each seat named the moment at which its count began, and only counts with the same beginning were compared. The case then passed.
But an earlier build drops that field whenever it writes the seats. So in a rolling upgrade two coordinators can each choose a beginning, and keep it, since each one's own count is always the newer.
In a test of the ledger, the seat of one that then died still bound the other after 30 days. That would follow an ordinary upgrade, while the bug needs four faults at once, so the fix was left out.
To agree on the earliest beginning would trust the dates again.

**Fix.** A coordinator that finds etcd's count behind its own adds the difference to each seat there that it did not know (`roster/recount.go`). Such a seat keeps the age that it had in etcd. Nothing new is stored, so an earlier build has nothing to drop.

A second reader found the other direction to be partly mendable too. There the wiped etcd is put back from a snapshot with a high count, and the coordinator with the wrong date has only the low one.
A folder that was down for over 14 days looks similar, and must not bring dead seats back. But it finds renewals in etcd that are dated 14 days after its own. So a seat that etcd lacks gets credit if etcd has none from over 7 days after it.

**What stays.** A coordinator with a date as wrong has renewed a seat in that snapshot, or since it was put back. Both the dates and the counts are then those of a folder that was down.
Its seats look just like those of a folder that was down for over 14 days. To give them credit too would have every such folder bring dead seats back for 14 days.

**Tests.** `roster.TestAClockThatIsAheadEndsNoSeatOfAWipedEtcd` and `TestADeadSeatOfAWipedEtcdStillEndsInTime`, and for the other direction `TestAClockThatIsAheadEndsNoSeatThatASnapshotOfTheRightDateLacks` and `TestAFolderThatWasDownForLongBringsNoDeadSeatBack`. `TestAClockThatIsAheadEndsNoSeatThatARestoredEtcdLacks` is marked as open.

**Cost.** A snapshot of etcd that is over 14 days old brings back the seats of its time. They count as [dead coordinators](199-a-dead-coordinators-seat.md) for up to 14 days.

**Tests that are gone.** Commit `88096316` took out all that this entry names.
