# Bug 894: the newest dated file passed for closed

**How it showed.** `dated-log-truncated`: today's file was emptied, with no gap.

**Found by** a model testing logs.

**Cause.** nginx opens a dated file for each write, and a closed file may shrink or go.

**Fix.** Without a live name, the newest file is never closed.

**Test.** `ship.TestTheNewestDatedFileIsNeverClosed`.
