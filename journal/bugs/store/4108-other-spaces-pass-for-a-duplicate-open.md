# Bug 4108: a log's batch with other counts by status passes for a duplicate

**Found by** a model checking the record of clients' requests.

**How it shows.** A producer that sends `Treetop-Lines` uses a number again, with the same objects and times but other counts in a key space. It gets 200 and `duplicate`, and those counts are not saved.

**Cause.** `finishSpaces` leaves the spaces out of the digest of such a batch. That lets an import be made again by another release, and an outbox strip its clients.

**Left to try.** No fix has been tried. Adding the spaces to the digest would make every stored batch differ from its replay. Refusing a duplicate whose `Treetop-Batch-Id` differs looks right, but a shipper that was restored from a copy makes the same batch under a new id.

**Test.** `TestABatchOfALogWithOtherSpacesIsNoDuplicate`, which is expected to fail.
