# Bug 296: a second loss that ended at the same number passed for the first

**How it showed.** The loss of a batch 2 was accepted, and a backup was made. The producer sent a new batch 2, and the backup was restored. Its batch 3 got 409, but the branch was counted, and an exact answer lacked that batch.

**Found by** the tester of the fix of [bug 371](bug-371-a-repeated-batch-excused-a-gap.md).

**Cause.** A gap that ends at the last written-off number was always taken for the accepted loss.

**Fix.** It is not, while the branch has evidence that its disk is old and waits for that producer. A repeat of the disk's last batch ends that wait, but a gap after it is still a new loss, until the branch restarts.

**Still open.** A snapshot of the disk gives no such evidence. It has the bytes of a disk that was only restarted, and the producer sends the same number in both cases.
To doubt that gap would undo `accept-loss` at each plain restart, until the producer has moved on. The batch's contents could tell the two apart only if the branch had seen the first gap before the snapshot, and the two batches differ. That was not built.

**Test.** `store/same_gap_test.go`, whose second test is the open case.

**Cost.** A producer that is still stuck on an accepted loss when its branch is restored, or its folder is replaced by a copy, needs a second `accept-loss`.
