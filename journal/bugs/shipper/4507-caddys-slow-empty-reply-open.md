# Bug 4507: Caddy's slow, empty reply is not counted

**Found by** a model fixing the log formats.

**How it shows.** No handler of Caddy 2.6 answers a request, and its empty 200 takes over 100 ms. Exact answers lack that request.

**Cause.** Caddy logs the status 0 both for that and for a client that left, and `caddy.go` goes by the duration. Marking all such lines would mark every client that leaves, and `TestCaddysStatusZero` forbids that at 1 s.

**Test.** `TestCaddysSlowEmptyReplyIsCountedOrMarked`, which is expected to fail.
