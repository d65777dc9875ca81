# Bug 964: a roster file that had gone back was applied

**How it showed.** The case `roster-file-goes-back` failed on real processes.

**Found by** a model testing the roster.

**Cause.** A start took any changed text for an edit.

**Fix.** A text that was applied before needs SIGHUP or the current version line.

**Test.** `roster.TestWhenARosterFileIsApplied`.

**Cost, and what is left.** One row of that test asserted the fault, and a second model read its replacement. A text that was only ever sent over HTTP is not recognised.
