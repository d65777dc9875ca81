# Bug 1131: another producer ended the wait for a shipper

**How it showed.** A branch's disk went back to an image, and only the outbox of the shipper `nginx` knew better. A producer `nginx.purges` called first, and the first answer was exact with 5 for 305.

**Found by** a model testing the known issues.

**Cause.** `shippers.hear` took any name with a dot for that of a shipper.

**Fix.** The name must have a shipper's form, and the batch must have `Treetop-Lines`. The form alone would still take `nginx.requests`.

**Test.** `branch.TestOnlyAShippersBatchEndsTheWaitForIt`.

**Cost.** After a start, questions wait the whole 15 s for a feed of another program whose producer is `FEED.SUFFIX`, as they did for one with any other name.
