# Bug 2120: a resumed import cannot take late lines

**How it showed.** An import of two sites' logs was cut short, and one log then gained 100 lines from before the point reached. The next run succeeded without them, and the answer was exact (`resumed-import-skips-late-lines`).

**Found by** a model testing access logs and imports.

**Cause.** Of the batches that the branch had, only the last was compared. Since [bug 2103](2103-an-import-could-not-go-on-after-its-live-file-grew.md), a small file keeps its name as it grows, as a large one always did.

**First fix.** A batch is passed over only if each of its lines is within the offset that the branch has for its file. Otherwise the run is refused, and the import stays unfinished.

But the import should go on. Moving the late lines to a later batch was considered, and not built: a third run could not make the same batches again.

**Fix.** [Decision 2701](../../decisions/shipper/2701-the-plan-of-an-import.md) makes that possible: the late lines are a further run of the plan, which a third run can make again. They count in totals, and their windows are incomplete, as for any late lines.

**Test.** `e2e.TestAResumedImportSkipsNoLateLineInSilence` and `e2e.TestAResumedImportTakesLateLines`.

**Cost.** One comparison a line. An import that was begun before branches kept offsets, as by `bae4d86b`, is refused.
