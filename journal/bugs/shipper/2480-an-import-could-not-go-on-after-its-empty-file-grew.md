# Bug 2480: an import could not go on after its empty live file gained a line

**How it showed.** An import was cut short while the live file was empty. That gained a line, the same command was refused, and 1.35 million lines stayed out (`import-with-empty-live-file`).

**Found by** a model testing access logs and imports.

**Cause.** An import is named by the files that have lines, so the second run was another import.

**Fix.** The oldest files stay one import if the branch has batches under their name. The later ones are then a second import, with every check that a second command would meet. A run that had sent nothing only loses its feed.

To add the later files to the first import was considered, and not built. One of them may have been imported by itself, and would count twice.

**Test.** `e2e.TestAnImportGoesOnThoughItsEmptyLiveFileHasGainedLines` and `e2e.TestAnImportThatSentNothingLeavesNoFeedThoughItsLiveFileWasEmpty`.

**Cost.** Up to two calls to the branch for each file. As with two commands, later files are refused if the first import has counted past their start, as when two sites' live files both grow. Their shipper then reports a gap.
