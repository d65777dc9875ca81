# Bug 4700: doubted lines became exact when their feed was retired

**Found by** a model testing the fix of bug 4554.

**How it shows.** A received log's last field changed from `X-Forwarded-For` to the host, and 100 lines counted without their hosts. After `treetop retire-feed` the answer was `exact`, with those keys.

**Cause.** The doubts are only in the outbox's state. The branch has just the feed's wait, which ends when the feed is retired.

**Test.** `TestDoubtedLinesAreAGapOnceTheirFeedIsRetired`, which is expected to fail.
