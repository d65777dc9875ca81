# Bug 4701: one visitor could make a gap in a received log

**Found by** a model testing the fix of bug 4554.

**How it shows.** 70 requests had a name in `X-Forwarded-For`, and the next 10 a whole URL in the request line. All counted rightly, but there was a gap that a person had to accept.

**Cause.** A line's shape includes whether its request has a bare path, which a visitor chooses. The odd lines spend the credit, so a few lines of the other shape become the usual ones, and `Reopen` gives the doubts up.

**Test.** `TestAVisitorsWholeURLsMakeNoGap`, which is expected to fail.
