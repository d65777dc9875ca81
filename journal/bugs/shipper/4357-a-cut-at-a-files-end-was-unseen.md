# Bug 4357: a line that a full disk cut at a file's end counted

**Found by** a model testing the connectors.

**How it showed.** A rotated file ended at 4,096 bytes, inside a line. A first run, `--once` and an import counted the piece under a false key, and the lost hours were exact.

**Cause.** `PageCuts` looked only for a piece that another line follows.

**Fix.** A text that ends inside a line at a page's end has a cut too. The follower and the import share that rule.

**Test.** `TestAFileThatEndsInsideALineAtAPagesEndIsAGap`.

**Cost.** One in 4,096 whole files that lack their last newline is a gap.
