# A totals file that was cut short stalled every report

**How it showed.** With `totals.db` cut to 20,000 bytes, a report of five shops took over a minute.

**The cause.** bbolt crashes while it opens such a file, and keeps its lock. Each later read then waited a second for that lock, one at a time.

**The fix.** A file whose opening has crashed is not tried again. One that is moved away is replaced as before.

**Test.** `TestAFileThatIsCutShortFailsWithoutAWaitAndCanBeMovedAway`.
