# Bug 530: another batch under a used number gets 200 and is dropped

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** In 4 of 39 random runs an old disk had one batch under a number, and its producer sent another under it. The branch answered 200 and dropped it.
If no coordinator has seen the disk that took the producer's batch, exact answers then lack it. This is what remained of [bug 19](019-lost-numbers-used-again.md).

**Found by** the tenth check of the promises.

**Cause.** The interface says that an old number changes nothing and gets 200. The receipt says `differs`, but a plain producer does not read that, and the branch drew no conclusion from it.
A batch that is sent with `Treetop-New-Batch` gets 412, but a retry or a replay has no such header.

**Fix, for a disk that is known to be old.** A restored or copied disk waits for each producer to call. If one calls with another batch under a number that the disk has, the branch waits for `~reused`.
The Go client and the shipper are exempt: they state their numbering, read the receipt, and send the batch under another number or report it as lost.

**Still open.** The reply is still 200, and a disk that has no sign of being old is still counted. Two more changes were tried.

| Attempt | How it failed |
| --- | --- |
| Give 412 to every duplicate that differs | It breaks the interface's rule. A Go producer whose number another had taken failed at every later `Flush`, where it now gives way and goes on. |
| Wait for `~reused` after every such duplicate | `TestAChangedRetryNeedsNoPerson` failed: a plain restart needed `accept-loss`. A producer that repeated its batch also undid that acceptance. |

No branch can tell the two apart. Take a disk whose last batch is 5. In one run the branch is restarted, and a producer that lost the reply makes batch 5 again with later counts.
In the other the disk is a snapshot, and another disk has acknowledged that second batch 5. The branch has the same bytes and gets the same request in both.

**Test.** `store/evidence_test.go`, in which `TestAnotherBatchUnderANumberOfASnapshotIsALoss` is the open part.
`TestAnOldDiskWaitsForEveryProducerThatCanSayHowFarItHadGot` had counted a disk after such a batch. Its other batch now states its numbering, and is still no call.

**Cost.** A plain producer that opens with a changed batch after a restore or a copy now needs `accept-loss`. The digests of the counters after the second are not compared, since a replay may have more or fewer.
