# Bug 553: An early copy of the log can hide a later truncation

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** logrotate made a `copy`. The shipper was then stopped, or waited for its branch. After 500 more requests somebody emptied the log, and the exact answer lacked them.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** Any file that had the start of a stretch showed that it had been rotated.

**Fix.** The cursor notes the copies that had been finished for 2 s while the live file still held the stretch. If the stretch leaves the live file and there are only those, the counters are partly counted.
The live file must have been written or emptied at least a minute after the last of them, so `copytruncate` on a slow disk raises no alarm under a shipper that keeps looking.

**What is left.** A copy that the shipper has not seen in that state. The files are then as after `copytruncate` and a quiet spell, so an alarm would come after each night on which a shipper was down.

**Tests.** `ship.TestAnEarlyCopyDoesNotExplainALaterTruncation` and `TestACopyThatHadJustBeenMadeExplainsATruncation`. `TestATruncationAfterACopyThatTheShipperNeverSawIsAdmitted` and `TestACopyThatKeepsTheLogsTimeExplainsATruncation` are marked as open.

**Cost.** A cursor has a new field, `Early`, which earlier builds ignore. The alarm is false if nothing was written since the last look, as with any truncation that has no copy.
So it is if `copytruncate` takes over 2 s to sync its copy, and the shipper stops just then for over a minute.

A tester found one more false alarm, which this fix brought. A script copies a log that has been quiet for a minute with `cp -p`, and empties it a moment later. The copy has the log's old time, so a look between the two steps takes it for an early one.
The tester tried going by the copy's time of birth, but a copy that was compressed later then hid a loss again.
Two more ways were tried: to wait until the copy's time of change is 2 s old, and to excuse a truncation within 2 s of that time. Each ended the alarm, and each failed `TestLinesBetweenACopyThatKeepsTheLogsTimeAndATruncationAreAdmitted`.
That test is the twin: lines come between the copy and the truncation. It leaves the same files, and inotify merges the writes with the truncation. So the alarm stays, since a silent loss is worse.

**Tests that are gone.** Commit `540b1430` took out all that this entry names.
