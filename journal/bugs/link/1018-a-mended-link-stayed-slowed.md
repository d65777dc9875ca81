# Bug 1018: a mended link stayed slowed

**How it showed.** In the case `mended-link-stays-slowed`, a branch was still `late` 136 s after a fault of 45 minutes had ended.

**Found by** a model testing headquarters.

**Cause.** Only a test raises a rate, and the wait for one was a twentieth of the fault's length, with no limit.

**Fix.** It is at most a minute while the link holds questions up.

**Test.** `protocol.TestAMendedLinkIsSoonBackHoweverLongItsFault`.

**Cost.** Such a link carries a quarter of a second of its rate each minute, within its share.
