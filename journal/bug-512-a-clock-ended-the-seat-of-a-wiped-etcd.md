# Bug 512: a clock that is far ahead ends a seat of a wiped etcd (open)

**How it showed.** Coordinator A had run for 15 days. etcd was wiped, and B started on a new folder and was cut off from etcd. A started with its date 15 days ahead, deleted B's [seat](../docs/fleet-state.md#seats), and confirmed an edit. B gave exact answers without it.

**Found by** a lead of an earlier tester. Another reproduced it with real processes, and also wrote the fix that was tried.

**Cause.** The fix of [bug 373](bug-373-a-clock-ended-seats.md) ends a seat only if it is also 14 days old by the time that the coordinators have run. That count begins again with an empty etcd and an empty folder, so B's seat looks old beside A's.

**Tried.** Each seat named the moment at which its count began, and only counts with the same beginning were compared. The case then passed.
But an earlier build drops that field whenever it writes the seats. So in a rolling upgrade two coordinators can each choose a beginning, and keep it, since each one's own count is always the newer.
In a test of the ledger, the seat of one that then died still bound the other after 30 days. That would follow an ordinary upgrade, while the bug needs four faults at once, so the fix was left out.
To agree on the earliest beginning would trust the dates again.

**Test.** `roster.TestAClockThatIsAheadEndsNoSeatOfAWipedEtcd` is marked as open.
