# Bug 476: Lines that did not fit were never admitted where the log has no live file

**How it showed.** nginx wrote straight to dated files, and had a wrong format for 500 requests. Answers were exact without them, and had neither `partly_counted` nor `not_fed`.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** The shipper passes over such lines at its first look, which may meet files that are older than the format. It knew that look by having seen no live file yet. And only the live file's bad lines led to `not_fed`.

**Fix.** A finished look that found no live file also ends the first. Where there has never been one, the bad lines of any file lead to `not_fed`.

**Test.** `ship.TestLinesThatDoNotFitAreAdmittedWhereThereIsNoLiveFile`.

**Cost.** None.

**Tests that are gone.** Commit `540b1430` took out `TestLinesThatDoNotFitAreAdmittedWhereThereIsNoLiveFile`.
