# Bug 4507: Caddy's slow, empty reply is not counted

**Found by** a model fixing the log formats.

**How it shows.** No handler of Caddy 2.6 answers a request, and its empty 200 takes over 100 ms. Exact answers lack that request.

**Cause.** Caddy logs the status 0 both for that and for a client that left, and `caddy.go` goes by the duration. Marking all such lines would mark every client that leaves, and `TestCaddysStatusZero` forbids that at 1 s.

**The two cannot be told apart.** The real Caddy 2.6.2 had a `forward_auth` that took 0.3 s, and no other handler. One client waited, and got an empty 200. Another left while it waited. Both lines had `"size":0,"status":0,"resp_headers":{"Server":["Caddy"]}`, and differed only in the clients' ports and in times that the clients chose. A client that left a `reverse_proxy` gave the same line again. Nothing else of Treetop sees either request. A mark on both would let any visitor who presses Stop leave the totals partly counted for good. A last `respond 200` in the site makes Caddy log the status.

**Test.** `TestCaddysSlowEmptyReplyIsCountedOrMarked`, which is expected to fail.
