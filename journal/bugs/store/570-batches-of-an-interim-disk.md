# Bug 570: the Go client dropped the batches of an interim disk

**How it showed.** A machine rebooted without its link and its data disk, so the branch ran on an empty folder. A program with `NewProducer(name, 0, …)` flushed three batches there.
The real disk returned, with an earlier run's batches under those numbers, and the program went on. Exact answers lacked the three. If the real disk had fewer batches than the other, no `Flush` even failed.

**Found by** the tester of the clients, on real processes.

**Cause.** A `Producer` compared only its newest batch with the branch's. It took all that the branch had under earlier numbers for its own, and `giveWay` dropped them without a report.

**Fix.** Before a replay, and after a receipt of another epoch, it repeats its newest acknowledged batch that has increments and that the branch should have. If that differs, it reports the loss.
So it does if a branch of another epoch has gone further under its name, since the branch compares only recent batches.
At first a failed comparison failed the `Flush`, and a tester stopped a producer for good with a short deadline. Now it holds up no batch, and a later `Flush` finishes it.
A second tester found that its retry could pass for the producer's call at a restored disk, that it could use up every deadline, and that a disk which came in mid-replay was not compared.
So it is retried at once only after a 429, rests for 30 times as long as a deadline gave it, and is made for each epoch that shows a gap. Behind a proxy that always refuses it with 503, it is never made, and every `Flush` tries it.
A third tester found that a restart in mid-replay dropped a comparison that was still due. It now stays, unless the disk lacks that batch.

**Tests.** `client.TestBatchesOfAnInterimDiskAreReportedAsLost` and `TestSuchALossIsReportedOnce`. Both of the tester's stories now end with the branch `behind`.

**Cost.** One more request after each restart of the branch, and before each replay. If two programs share a name while the branch restarts, it needs `accept-loss`.
Only one batch is compared, and only while the branch still has its digest. An earlier run's batch with the same number and contents passes for it, as in [bug 494](494-new-batches-passed-for-a-replay.md).
