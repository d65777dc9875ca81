# Bug 225: a small call made a link's test show too high a rate

**How it showed.** A small call came during the test of a policed link of 128 Kb/s. The link was rated at up to 216 Kb/s, and the share was then half of that.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** Once its bucket is empty, a policer passes a long packet whenever it has saved up for one. A small packet got through just before such a moment, and the long one was timed from it.

**Fix.** A long test is timed only at its long packets.

**Test.** `TestSmallCallsDoNotMakeATestShowTooMuch`.

**Cost.** None.
