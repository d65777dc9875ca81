# Bug 2440: A log beside a spool counted slices as requests

**How it showed.** A site with slices had a spool, and its own log was imported into a new branch. Three downloads were an exact 30 requests (`import-beside-spool-counts-slices`).

**Found by** a model testing access logs and imports.

**Cause.** The fix of [2101](2101-subrequests-counted-as-requests.md) excused every block that also writes to a spool. That was meant for a move, whose settings are in place before the old log ends.

**Fix.** Such a block is excused only if the spool has no line yet, or the log was last written before the spool was made. A move's last file is judged under its own name.

**Test.** `setup.TestALogBesideASpoolHasSubrequestsOnceThatHasLines`.

**Cost, and what is left.** The gap takes the whole file, even its lines from before the set-up. A spool that was deleted and made again still excuses the files from before that.

**The rest is fixed by deleting the excuse.** No set-up turns `log_subrequest` on any more, so a move needs none. Since the settings then stop showing the past, the set-up or removal that takes the old line out first writes the logs that got subrequests to `nginx.subrequests`, and after its reload the time. Lines of such a log from before that time are a gap, whatever became of the spool. `deploy.TestALogFromBesideAnEarlierSpoolHasSubrequests` replaces both tests above.

Nothing recorded when the old line was first loaded, so older files of that log are a gap too. A worker that outlasts the reload is taken to end within a day. If an earlier release, or a person, took the line out, nothing is known.
