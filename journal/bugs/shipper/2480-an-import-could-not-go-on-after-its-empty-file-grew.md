# Bug 2480: an import cannot go on after its empty live file gains a line

**How it showed.** An import was cut short while the live file was empty. That gained a line, the same command was refused, and 1.35 million lines stayed out (`import-with-empty-live-file`).

**Found by** a model testing access logs and imports.

**Cause.** An import is named by the files that have lines, so the second run was another import.

**Tried.** The oldest files stayed one import if the branch had batches under their name, and the later ones followed as a second. The case passed. But a model testing that found two new faults, so it was undone:

- After a lost disk nothing showed the split. The same command had a third name, and did not mend the branch (`lost-split-import`).
- A waiting shipper could start between the two parts, and the command then failed.

To add the later files to the first import was considered, and not built. One of them may have been imported by itself, and would count twice.

**Fix.** [Decision 2701](../../decisions/shipper/2701-the-plan-of-an-import.md): an import is found by the files of its first run, and a file that has gained lines joins it as one more run. Saving a plan retires the feed of any that sent nothing, so the calls that guessed such feeds' names are deleted.

**Test.** `e2e.TestAnImportGoesOnThoughItsEmptyLiveFileHasGainedLines`, `e2e.TestAnImportThatSentNothingLeavesNoFeedThoughItsLiveFileWasEmpty` and `e2e.TestAnImportThatSentNothingBindsNoFiles`.
