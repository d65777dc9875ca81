# Bug 572: the batch that showed a gap was not waited for

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** A branch and its shipper died together, and the backup was restored. The shipper opened with its newest batch, which the lost disk had acknowledged.
Once the batches before it were back, exact answers lacked that one, as a rule for one request. If the producer paused just then, the batch later counted in the wrong window.

**Found by** the tester of the core, on real processes.

**Cause.** A gap made the branch owe only the batches before the refused one.

**Fix.** If the refused batch has increments, is not called new, and comes with `Treetop-Numbering: remembered`, it is owed too, from the moment that those before it are back. An accepted loss thus writes off the same numbers as before.

**Test.** `store.TestTheBatchThatShowedAGapIsWaitedForToo`. The tester's story with a pause gives `incomplete` now, for the total and for the window.

**Cost.** The manifest's `refused` gains `repeat`. A producer that dies just before that batch, and does not have it when it starts again, needs `accept-loss`.
A full branch that refuses that batch with 507 stays behind until it has room, since it cannot tell that it never took it.

**Still open** for a producer that does not state its numbering. Its gap may be a mistake, after which it has no batch of that number. We tried waiting for those too.
Fourteen of the store's tests then failed, each with a branch that stayed behind after all that it had lost was back. `store.TestAPlainProducersNewestBatchIsWaitedFor` is expected to fail.

A second reader tried a narrower rule: owe a plain producer's opening batch only if the branch was waiting for that producer, as after a restore. The marked test passed.
Six of the store's tests failed, among them `TestRestoredStoreIsBehind`, each behind for that batch. One of them, `TestAReplayThatOpensWithTheNewestBatchIsCountedAtItsEnd`, expects the very state that the marked test forbids.

A restore on the same machine now owes that batch too, if the note beside the identity has it ([bug 20](020-an-old-disk-counted-too-soon.md)). So it does if a coordinator had seen it.
