# Bug 2103: an import could not go on after its live file grew

**How it showed.** An import was cut short, and its live file, of under 256 KiB, gained a line. The next run was refused, and 63,236 of 800,500 lines stayed counted (`import-with-live-file-cannot-resume`).

**Found by** a model testing the clients and connectors.

**Cause.** A file, and so its import, was named by its first 256 KiB.

**Fix.** It is named by its text up to the first line with a time. It keeps the old name if the branch knows that, or if another of the files starts with the same line. A finished import that refuses a grown file no longer passes for unfinished.

**Test.** `e2e.TestAnImportGoesOnThoughItsLiveFilesHaveGrown`.

**Cost.** One more call to the branch for each import.
