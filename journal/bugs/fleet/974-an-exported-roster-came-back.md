# Bug 974: an exported roster file came back and was applied

**How it showed.** A file from `treetop roster`, of version 2, replaced version 3 at a start.

**Found by** a model testing the operator's tools.

**Cause.** [964](964-a-roster-file-went-back.md) remembered only the texts of files.

**Fix.** The digest of each roster is kept when it is replaced.

**Test.** `roster.TestAFileWithARosterThatWasOnceInForceIsNoEdit`.

**Cost, and what is left.** The last 256 are kept.
