# Bug 59: a link never recovered from a throttle

**How it showed.** After 15 s at a few Kb/s, a healthy link never carried an ordinary reply again.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** The test that restores a link's rate waited for room in the share. At so low a rate, signals took all the room.

**Fix.** [Earlier work](../../decisions/link/183-faults-on-the-slowest-links.md) mended it: a short test waits for at most 20 s, and messages always get a tenth of the share.

**Test.** `TestALinkCarriesOrdinaryRepliesAgainAfterAThrottle` and `TestALinkWithASmallShareCarriesRepliesAgainAfterAThrottle`. `TestPromises` passes with the seeds 1000 and 1116.

**Cost.** A link that has just fallen far may go a little beyond its share.
