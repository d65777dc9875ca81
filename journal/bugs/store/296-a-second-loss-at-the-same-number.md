# Bug 296: a second loss that ended at the same number passed for the first

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** The loss of a batch 2 was accepted, and a backup was made. The producer sent a new batch 2, and the backup was restored. Its batch 3 got 409, but the branch was counted, and an exact answer lacked that batch.

**Found by** the tester of the fix of [bug 371](371-a-repeated-batch-excused-a-gap.md).

**Cause.** A gap that ends at the last written-off number was always taken for the accepted loss.

**Fix.** It is a new loss in two cases.

- *The branch has evidence that its disk is old, and waits for that producer.* A repeat of the disk's last batch ends that wait, but a gap after it is still a new loss. At first only memory had that, so a restart forgot it. It is now logged, and lasts until the next acceptance.
- *The gap comes with another batch than before.* A snapshot of the disk gives no evidence, so the branch logs the number and digest of the batch that shows a gap. A producer that is stuck on the accepted loss sends that batch again. One that sends another has moved on.
  A producer may also add to a batch that was refused. So only its first gap after a start is compared, unless it sends `Treetop-Numbering: remembered`.

**Still open.** A snapshot passes if the second gap comes with the very batch that showed the first, or if the producer had shown no gap when the snapshot was taken.
Take two runs from that snapshot. In one the branch is only restarted. In the other it takes a batch 2, which no coordinator sees, and goes back. The producer then sends the same batch 3 in both, and every node has the same bytes.
To count the branch is wrong in the second run. To doubt it undoes `accept-loss` in the first, at each plain restart, until the producer has moved on.

**Test.** `store/evidence_test.go`, in which `TestAnAcceptedLossExcusesNoGapAtASnapshotOfTheDisk` is the open case.

**Cost.** A producer that is still stuck on an accepted loss needs a second `accept-loss` if its branch is restored, or its folder is replaced by a copy. So does one that changes its refused batch across a restart of the branch.
A gap's batch takes one sync when it is first seen. The log and `state` gain optional fields, which earlier builds ignore.
