# Bug 493: `restore` told producers to replay in the way that makes a branch count too soon

**How it showed.** A backup had a producer's batches 1 to 3, and no coordinator had seen 4 to 8. `treetop restore` printed "p goes on from batch 4". The producer did so, and the branch counted in exact answers from that batch on. The other four counted as new traffic.

**Found by** the tester of the core.

**Cause.** A branch learns how far a producer had got from the first number that it sends. Its next batch, or its last, says that nothing more was lost. The shipper and the Go client open with their newest, but nothing told other producers to.

**Fix.** `restore` and `verify` now say only which batches the folder has. Their report of a folder that is behind, the help and the guide all say to send the newest batch first.

**What is left is part of [bug 20](020-an-old-disk-counted-too-soon.md).** A producer that ignores this still ends the wait too soon.
Take two runs. In one the producer had sent three batches, and 4 is new. In the other it had sent eight, and replays 4. The branch gets the same request in both, and is promised to count by itself in the first.
To take only a gap or a header for a call was tried. Eleven of the store's tests then failed, among them `TestRestoredStoreIsBehind`: a plain producer that had lost nothing could never end the wait, so each such restore needed a person.

**Test.** `TestRestoreSaysHowToReplay` in `cmd/treetop`, and `store.TestAReplayThatOpensWithTheNewestBatchIsCountedAtItsEnd`.

**Cost.** The report's line for each producer has other words. Its JSON is unchanged.
