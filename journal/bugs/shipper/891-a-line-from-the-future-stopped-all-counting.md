# Bug 891: a line from the future stopped all counting

**How it showed.** `future-line-stops-counting`: after one line dated an hour ahead and a rotation, new windows were exact and empty.

**Found by** a model testing logs.

**Cause.** The next file seemed to start within the last, so all lines up to the wrong time were skipped, under a gap that ended at once.

**Fix.** A file's last time is held to the present. No skip outlasts the file's present end unless its time has passed, and each skipped reading is a gap.

**Test.** `ship.TestALineFromTheFutureHidesNoneOfTheNextFile`.
