# Bug 2481: a lost import is not taken again once its live file has grown

**How it showed.** A live file was imported, and its shipper went on. The branch lost its disk, and the shipper replayed. The same import was always refused, and after `accept-loss` the answer was exact with 4,159 of 5,000 imported lines (`lost-import-with-grown-log`).

**Found by** a model testing access logs and imports.

**Cause.** The last batch takes in the lines that the file has gained, which the shipper has counted. Only the lost disk said at which byte the import had stopped. The note has the number of its batches, and the shipper the second of its last line.

**Tried.** The import left out every line after that second. The first case passed, since its lines are seconds apart. With a new line in the same second, as any busy log has, the branch stayed behind, and after `accept-loss` it was exact with 9 requests for 8. A spool's shipper does not have that second, and its case still failed. So that was undone.

To stop before that second was considered. It takes the lost batch's number with other contents, so the whole batch could never be put back. A fix needs the import's offsets in something that outlives the disk, which changes the note's format. [Bug 2120](2120-a-resumed-import-and-late-lines.md) lacks a like record: how long each file was at each run.

**Fix.** [Decision 2701](../../decisions/shipper/2701-the-plan-of-an-import.md): the branch keeps each file's length beside its identity, and a later run makes its batches from just those bytes.

**Test.** `e2e.TestALostImportIsTakenAgainThoughItsLiveFileHasGrown`, `e2e.TestALostImportOfSeveralRunsIsMadeAgain` and `e2e.TestALostImportStopsWhereItsShipperWentOn`.

**Cost.** If the identity's folder is lost too, or an earlier release made the import, there is no plan. The files are then needed as they were, and the branch stays `behind` without them.
