# Bug 4108: a log's batch with other counts by status passed for a duplicate

**Found by** a model checking the record of clients' requests.

**How it showed.** A producer that sent `Treetop-Lines` used a number again, with the same objects and times but other counts in a key space. It got 200 and `duplicate`, and those counts were not saved.

**Cause.** `finishSpaces` left the spaces out of the digest of such a batch, so that an import can be made again by another release, and an outbox can strip its clients.

**Fix.** Such a batch has a second digest, of its spaces but the personal ones. The branch keeps it for as many batches as the first, and answers 412 if the two differ. An import's batch has none, nor has one that an earlier build stored.

| Rejected | Why |
| --- | --- |
| Add the spaces to the first digest | Every stored batch would differ from its replay |
| Refuse a repeat with another `Treetop-Batch-Id` | It misses producers that send none, and refuses the same contents, which would then be counted twice |

A *lost* batch that had no id could still be repaid by one that differed only in its spaces: see [5150](5150-other-spaces-pay-for-a-lost-batch.md).

**Test.** `TestABatchOfALogWithOtherSpacesIsNoDuplicate`.

**Cost.** 20 bytes in the log and 4 in the manifest for each batch of a log, in format 11. An update of a space takes a few more additions, and no more hashing. That was not timed.
