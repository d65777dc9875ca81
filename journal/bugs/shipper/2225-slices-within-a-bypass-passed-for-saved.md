# Bug 2225: Slices within a bypass passed for saved

**How it showed.** A server had its own log, and one location wrote to the spool. That location gained `slice`, and an exact answer had 1,048,576 bytes saved for 131,072.

**Found by** a model testing the set-up of spools.

**Cause.** The keeper judged no block within an accepted one. Since 2220, subrequests are not always logged.

**Fix.** A block within a bypass that writes to the spool and hides subrequests is a bypass of its own.

**Test.** `setup.TestWhatWasAlwaysLeftOutIsNoGap`.

**Cost.** Such slices are a gap until the next set-up.
