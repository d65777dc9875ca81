# Bug 380: after an outage, a monitor's requests looked like an edited log

**How it showed.** A monitor asks for five URLs each minute. The shipper, or its branch, is down over two rotations. The shipper then doubted whole files, and exact answers lacked them until a person decided.

**Found by** running real nodes and logrotate over such a log, to test the narrowing of [bug 33](033-edited-logs.md).

**Cause.** Rotation had deleted the oldest file as a new one came, and both began and ended with the monitor's lines. The older check for rewritten times had the same fault, for a log with no other visitors.

**Fix.** Such a likeness now counts only where rotation cannot have made the file. Either the two cover the same hours, or the live file was replaced by it within a minute of a look, or it came with no rotation at all.
Paths and pauses count for nothing in the last two cases if another known file begins with them too. A file that was rotated empty may still get lines, so those are no such arrival.

**Tests.** `ship.TestAnOutageRaisesNoDoubtOfAMonitoredLog`, `TestAMonitoredFileThatComesWithoutARotationIsNoEdit`, and for what is still noticed `TestAMaskedLogThatOverlapsItsOldTimesIsNoticedAfterARestart`.

**Cost.** A part of bug 33 is open again: a file whose times are moved beyond its old hours while the shipper is stopped counts twice. Only a file's first and last lines are kept, and a monitor can repeat both.

**Tests that are gone.** Commit `540b1430` took out all that this entry names.
