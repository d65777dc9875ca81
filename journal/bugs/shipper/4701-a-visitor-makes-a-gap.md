# Bug 4701: one visitor could make a gap in a received log

**Found by** a model testing the fix of bug 4554.

**How it showed.** 70 requests had a name in `X-Forwarded-For`, and the next 10 a whole URL in the request line. All counted rightly, but there was a gap that a person had to accept.

**Cause.** A line's shape includes whether its request has a bare path, which a visitor chooses. The odd lines spend the credit, so a few lines of the other shape become the usual ones, and `Reopen` gave the doubts up.

**Fix.** Doubts that are only about headers stay open if the new usual shape has their outline. Any line of that outline which shows the header clears them, as in a followed log. Another outline still makes them a gap.

**Test.** `TestAVisitorsWholeURLsMakeNoGap`.

**Cost.** Two more stores when the usual shape changes, and none for an ordinary line.
