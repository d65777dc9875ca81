# Bug 342: a running coordinator overwrote a `fleet.db` that was put back

**How it showed.** An outdated coordinator said to put back its newest `fleet.db`, and not to stop it first. Its next write replaced that file. If the backup had been moved there, the only copy was gone.

**Found by** the tester of the operator's tools, with real processes.

**Cause.** Each write renamed a new file over whatever had the name.

**Fix.** A write swaps the two files, and deletes the old one only if it has the size and checksum that the store last read or wrote. Any other becomes `fleet.db.found-TIME`, and the log says how to use it.
The next write finishes a swap that a crash has cut short. Where the file system cannot swap, the store looks just before it renames. The 503, the help and the guide now say to stop the coordinator first.
Refusing to write was the other choice. But the file may be an old one, and memory then has the only copy of confirmed changes.

**Test.** `roster.TestAFileThatIsPutUnderAnOpenStoreIsKept`.

**Cost.** Each write reads four bytes of two files. The coordinator does not take the file up by itself.
