# Bug 514: `TreetopLogLinesLost` missed a loss that was found at a start

**How it showed.** A shipper that had been down for over an hour found at its start that a log was gone. Answers said "partly counted", but the alert stayed silent.

**Found by** a lead of an earlier tester. Another reproduced it with a real shipper and Prometheus, and also wrote the fix.

**Cause.** The loss was already in the counter's first sample, and `increase()` counts only what comes after that.

**Fix.** The alert also fires for a count above 0 that had no sample an hour ago. The fix's second reader added the count of a process that has replaced one with the same count, which shows by a reset of `treetop_ship_lines_total`.

**Test.** `deploy.TestALossThatIsFoundAtAStartRaisesTheAlert`, which needs `promtool`.

**Cost.** After a gap in the scrapes, or with a new Prometheus, the alert can fire again for an old loss of a shipper that has run since.
