# Bug 4266: an import dated a gap by another site's log

**Found by** a model testing the connectors.

**How it showed.** A log began with damaged lines. Their gap started with the file that sorted before it, which was another site's, so the window that lacked them was exact.

**Cause.** All files were taken for parts of one log.

**Fix.** Such a gap starts with the file before it of the same name, less numbers, dates and compression. With none, its start is unknown. The plan saves that time, so renaming changes no batch.

**Not chosen.** The damaged lines' own times: the parser gives none for a line that it cannot read.

**Test.** `TestAGapAtTheStartOfALogReachesBackToItsLines`.

**Cost.** Damage at the start of a site's first file spoils all earlier windows.

**A model testing the fix** found that `web-1.log` and `web-2.log` passed for one log. A number after a dash now stays, unless it is a date.
