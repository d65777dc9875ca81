# Bug 486: An abandoned rotation looks like a deleted file

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** The shipper was down for three nights. On the second, logrotate's `prerotate` script failed, so the files were moved up and the live one stayed. That left a gap in the numbers. Every line was counted, but answers said "partly counted".

**Found by** the tester of the fix of [bug 474](474-a-file-deleted-out-of-turn.md), with real nginx and logrotate. That fix caused it.

**Cause.** The shipper takes a gap that outlasts a rotation for a deleted file.

**Fix.** A gap raises no alarm if the file below it took over from the one above (`isBridged`). It did if it is the file that was live at the last look, or if it was born up to two seconds before the last write to the one above, as on a busy server.
There is no margin the other way, since that would hide the loss of a short file.

**What is left.** The server was quiet at the rotation before the abandoned one, or the file below the gap is a copy or has been compressed, which replaces its time of birth. The quiet spell can then be the life of a deleted file.
`TestAnAbandonedRotationCanLookLikeADeletedFile` plays both histories, and finds the same names, bytes and times. So no shipper can be right after both, and a silent loss is worse.
The times in the lines could stand in for a time of birth, but only to a second, and some servers log when a request began. That is a margin again.

**Tests.** `ship.TestAnAbandonedRotationRaisesNoAlarmIfNoFileFitsTheGap`. `TestAnAbandonedRotationRaisesNoAlarm` is marked as open.

**Cost.** Until a retention passes, a hit ratio needs a window that starts after the alarm.

**Tests that are gone.** Commit `540b1430` took out all that this entry names.
