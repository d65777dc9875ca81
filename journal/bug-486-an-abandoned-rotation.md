# Bug 486: An abandoned rotation looks like a deleted file (open)

**How it showed.** The shipper was down for three nights. On the second, logrotate's `prerotate` script failed, so the files were moved up and the live one stayed. That left a gap in the numbers. Every line was counted, but answers said "partly counted".

**Found by** the tester of the fix of [bug 474](bug-474-a-file-deleted-out-of-turn.md), with real nginx and logrotate. That fix caused it.

**Cause.** The shipper takes a gap that outlasts a rotation for a deleted file.

**Why it stays.** The file below the gap could show by its time of birth that it took over from the one above. But compression replaces that time, and a quiet spell before the rotation looks like the life of a deleted file. So such a rule would mend only some cases, and its margin would hide the loss of a short file. It was not written. The fix of bug 474 is kept, since a silent loss is worse.

**Test.** `ship.TestAnAbandonedRotationRaisesNoAlarm`, marked as open.

**Cost.** Until a retention passes, a hit ratio needs a window that starts after the alarm.
