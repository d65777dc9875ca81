# Bug 2120: a resumed import cannot take late lines

**How it showed.** An import of two sites' logs was cut short, and one log then gained 100 lines from before the point reached. The next run succeeded without them, and the answer was exact (`resumed-import-skips-late-lines`).

**Found by** a model testing access logs and imports.

**Cause.** Of the batches that the branch had, only the last was compared. Since [bug 2103](2103-an-import-could-not-go-on-after-its-live-file-grew.md), a small file keeps its name as it grows, as a large one always did.

**Fix.** A batch is passed over only if each of its lines is within the offset that the branch has for its file. Otherwise the run is refused, and the import stays unfinished.

**Still open.** The import should go on. Moving the late lines to a later batch was considered, and not built: a third run could not make the same batches again.

**Test.** `e2e.TestAResumedImportSkipsNoLateLineInSilence`. `e2e.TestAResumedImportTakesLateLines` is expected to fail.

**Cost.** One comparison a line. An import that was begun before branches kept offsets, as by `bae4d86b`, is refused too.
