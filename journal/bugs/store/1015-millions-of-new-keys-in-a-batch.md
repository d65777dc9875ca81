# Bug 1015: batches of millions of new keys passed the memory

**How it showed.** In the case `large-batches-pass-memory`, four batches of 32 MiB, each with 3.3 million new keys, took a branch to 765 to 910 MiB.

**Found by** a model testing the clients.

**Cause.** Memory's limit was checked between batches, and one of these has five times its spare room. And under an open snapshot, each key that takes a freed slot gets an entry in the undo log, which is spilled only after the batch. That was up to 200 MB.

**Fix.** A batch of over 700,000 new keys gets 429 until enough others have moved to the disk. That alone gave 638 to 860 MiB. An array in place of the undo log's large map gave 611 to 730. Waiting 30 s for a moment without snapshots gave nothing, since a coordinator's last one stays open. So a batch that takes over 1.4 million freed slots now closes the questions' snapshots. Three runs then had 523 to 527.

**Test.** `store.TestMemoryMakesRoomBeforeABatchOfVeryManyNewKeys`.

**Cost.** Such a batch waits about 10 s. A question that is between two rounds just then loses that branch, as it can in any flood.
