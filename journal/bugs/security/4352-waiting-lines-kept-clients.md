# Bug 4352: waiting lines kept visitors' addresses in the outbox

**Found by** a model testing intake.

**How it showed.** Without the setting `personal`, `waiting.log` had each visitor's address and agent, for as long as a flag was lacking. It could also keep a dropped parameter (bug 2826).

**Cause.** The shipper copied lines that it could not parse, and so could not clean.

**Fix.** Nothing is copied. The follower reads on as before, and the state notes each stretch of waiting lines by inode, offset, length and CRC-32 (`held.go`). The checksum finds it again in a renamed, copied or compressed file. A stretch that no file has is a gap, and the others still count. Lines over HTTP get 503, and wait at their sender. An earlier release's `waiting.log` is the first stretch, and is deleted once it has counted.

The warning about a bad line had the same fault: its sample put an address into the shipper's own log. It now has only the line's shape.

Leaving the follower where it stood would have been less code. But the flag needs a restart, and every rotation during the wait would then have been a gap.

The outbox keeps version 5: an earlier release finds no `waiting.log` for these lines, and reports a gap.

**Tests.** `TestUnclearLinesWaitForTheFlagAndThenCount`, `TestOnlyTheWaitingLinesOfADeletedFileAreAGap`, `TestLinesThatAnEarlierReleaseCopiedStillCount`, `TestReceivedLinesWaitForTheirLayout`.

**Cost.** A log that is deleted during the wait is lost. Over HTTP, later lines can no longer show that a run of odd lines was a visitor's, if the sender keeps its order. It then waits for the flag, which answers name. Only a format with unlabelled headers is open to that.
