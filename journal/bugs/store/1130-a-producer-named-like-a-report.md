# Bug 1130: a producer's name passed for the report of a loss

**How it showed.** A producer `shop.lost-and-found` had a batch acknowledged while its branch was cut off. The machine was put back from a copy, and did not wait for that producer. The answer was exact, with 1 for 101.

**Found by** a model testing the clients.

**Cause.** `repair.Reporter` took any name with `.lost-` for a report, and nobody waits for a report to call. A batch under a report's name could also pay the debt that stands for the loss.

**Fix.** A report's name ends in `.lost-` and a number, and a branch refuses batch 1 of such a name. A name that has batches on the disk, from an earlier release, is a producer's whatever it ends in.

**Test.** `TestNoProducerBeginsUnderTheNameOfAReport` and `TestACopyWaitsForProducersThatAreNamedLikeReports` in `internal/branch`.
