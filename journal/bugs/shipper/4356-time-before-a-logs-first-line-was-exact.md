# Bug 4356: the time before a log's first line was exact and empty

**Found by** a model testing the connectors.

**How it showed.** An imported log grew, and was deleted before a shipper followed it. Or a spool was left for a log with `--from-end`, a minute later. The lines between were in no count and no gap.

**Cause.** Only the time from an import to a spool or to `--from-end` was marked.

**Fix.** A followed log that has no imported file begins at its first line, and the time from the import to that is a gap if it is over a minute. Without that minute, an existing test showed a gap after archives that end just before the live file. So is the time from the branch's newest counts, if `--from-end` has passed over later lines and those counts are over 10 s old.

**Tests.** `TestTheTimeBetweenAnImportAndALogThatLacksItsFileIsAGap`, `TestLinesThatFromEndPassesOverAreAGapIfTheyFollowTheBranchsCounts`.

**Cost.** Importing archives that are not beside the log leaves a gap if the shop was idle for a minute at that rotation. So does a busy second log with `--from-end` beside an idle first one.
