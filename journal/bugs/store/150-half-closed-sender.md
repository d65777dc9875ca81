# Bug 150: a batch that applied was reported as cancelled

**How it showed.** A producer that closes its half of the connection after sending, as `nc -N` does, nearly always got `499 the request was cancelled`. The batch applied all the same, so sending it again without a number would count it twice.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** Go's HTTP server takes the end of a peer's stream to mean that the peer has gone. The branch then stopped waiting for a batch that was already in its queue.

**Fix.** The branch waits for the outcome of every batch that it has queued.

**Test.** `TestASenderThatClosesItsHalfIsToldThatItsBatchApplied`.

**Cost.** While a disk stalls, the batch of a sender that has really gone keeps its share of the 48 MiB for bodies, so others may get 429 sooner. Questions and backups still end when their caller closes its half.
