# Bug 611: a file that was wiped during a look passed for read

**How it showed.** One of 12,960 combinations of `TestRealLogrotate` raised the alarm of [bug 110](110-false-alarm-of-missed-lines.md) though nothing was lost. It had `nocreate`, `compress` and `shred` (seed 442636639215, combination 3307).

**Found by** a developer who ran the whole matrix.

**Cause.** The shipper read the first lines of a rotated file, and so left out its compressed copy. Then `shred` wiped the file. The shipper checked the first lines again only if it found a whole line.
Short noise often has none, and a truncated file never has. So the look ended as if the file had been read, and did not record it as the newest. After a restart that raised the alarm.
The file also left the backlog, so with no copy its lines were lost in silence.

With no times of birth there was a second cause. The oldest file seemed new while it was being shredded. It no longer seemed compressed, so its name did not continue the others, and they passed for forgotten.

**Fix.** The first lines are checked after every read.

**Tried, and undone.** For the second cause, a file that ended like a compressed one had that ending taken off when two names were compared. Its tester found that a deleted live log then went unseen, where it had been admitted.

**Tests.** `TestAFileThatIsWipedDuringALookHasNotBeenRead`. `TestAnOldFileThatIsBeingShreddedRaisesNoAlarm` has the second cause, and is marked as bug 110.
With random pauses in logrotate and the shipper, the first two days of that combination failed 14 times in about 1,450 runs before the fix, and never in 1,500 after it.

**Cost.** One more small read of each plain file at each look.

**What is left.** The second cause. And with no times of birth, a new live file can get the inode of an empty one that was compressed while the shipper was down. That still raises the alarm, and belongs to bug 110.

**Tests that are gone.** Commit `540b1430` took out `TestAFileThatIsWipedDuringALookHasNotBeenRead` and `TestAnOldFileThatIsBeingShreddedRaisesNoAlarm`.
