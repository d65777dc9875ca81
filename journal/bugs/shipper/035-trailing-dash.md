# A dash that was not a cache status

**How it showed.** A log that ended in another empty field gave a hit ratio of 0.10, where every request was a hit.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**The cause.** nginx writes a dash for any empty variable, and the shipper took a last dash for the status of a redirect, which is a miss.

**The fix.** A dash is a status if it is labelled as one, or if the last line with a value in that place had a status there. Otherwise the line says nothing of misses. The outbox keeps those places with each batch, so a replay is the same. The format in `deploy/caches` now has the label.

**Tests.** `test/e2e/answers_ratio_logs_test.go` and `TestADashIsAMissOnlyInThePlaceOfAStatus`. Three cases of `TestFormats` asserted the bug.

**The cost.** With an unlabelled status, a redirect that is the very first line leaves the misses partly counted.

**A hole found later.** After an upgrade the shipper looked for a status only in the first and last lines that it had kept. Where those were a health check that nginx answers itself, the next dash withheld the hit ratio for good. It now starts from the first line that does not end in a dash, in the batch or in up to 64 MB of the newest files: `TestAHealthCheckAfterAnUpgradeDoesNotSpoilTheHitRatio`. So the cost above is left only where the log has no such line at all.

**Tests that are gone.** Commit `540b1430` took out `TestAHealthCheckAfterAnUpgradeDoesNotSpoilTheHitRatio`.
