# The overview and CSV left out branches that are not fed

**How it showed.** The overview named only the unfed branches of its first list, which may be minutes older than the others. An exported file did not mention any.

**Found by** the readers of `368bc46`, who [suspected it](../../checks/258-the-suspicions.md).

**Cause.** The overview copied `not_fed` from one answer, and CSV had no column for it.

**Fix.** The overview names those of all its answers. The CSV of a list, an item and a history has their number in `not_fed`.

**Test.** `TestTheOverviewHasNotFedFromEveryPanel` and `TestTheExportSaysHowManyBranchesAreNotFed` in `internal/console`, and the transcripts of `internal/display`.

**Cost.** A script that reads the columns of `also` by position must move one to the right.
