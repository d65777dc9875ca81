# Bug 2702: a copy of a log with no times counted twice

**How it showed.** A first run found a rotated file that was a copy of the live file's start. The lines had a request's id each, and no time. They counted twice in an exact answer.

**Found by** a model testing access logs.

**Cause.** The comparison of bytes ([bug 1902](1902-overlapping-files-at-a-first-run.md)) chose its files by their times, and needed lines of several times. It also gave up if a file's first line was repeated.

**Fix.** The same comparison, with no new one. A file with no times is compared with its neighbours, the live file, and any that starts alike. Shared lines that last until a file ends are a copy, with a gap, if three of them differ and they are not the rounds of a poller. Lines of one time need 64, as an import has long asked. A repeated first line is placed by the first 3 or 64.

To make every equal start a gap was considered. But a log with no times has equal lines all the time, as from health checks, and each such shop would need a person.

**Test.** `ship.TestFilesWithNoTimesAtAFirstRun` has eight copies and four honest logs. `ship.TestAPieceOfAnotherFileCountsOnceAtAFirstRun` has the lines of one time.

**Cost.** At a first run, a file with no times has up to 17 others read once more, unparsed, or three times if they repeat its first line. The live file has all of them read. A piece of a file that is over eight rotations away is missed, unless it is that file's start.
