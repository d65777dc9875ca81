# A false alarm of missed lines

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** Answers say that the counters are partly counted, and questions without a window give no hit ratio, though no line was lost. `TestRealLogrotate` met it in 196 of 12,960 combinations with one seed.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**The cause.** The live file was empty when the shipper stopped, and none of the files that it knew is left: rotation has deleted them, or has compressed the log's very first file. The folder then looks the same after one rotation as after several that lost a file.

**What was tried.** The shipper now also knows a file by its inode and time of birth, and an empty one by its time, which ends the alarm for a closed shop and for a file that was only renamed. For the rest it would have to know how many files rotation keeps. We kept the alarm, since the other choice is to lose lines in silence. `TestALossCanLookLikeOneRotation` shows that both histories leave the same names and bytes, and no file that the shipper has seen.

A look in the middle of a rotation also raised it later, if the newest file was one that was being shredded or compressed. The shipper now remembers the newest file that stays, too (`TestAFileOnItsWayOutRaisesNoAlarm`). For a minute after a rotation it keeps the times of several empty files, since the server may still write to one, and it knows a file with only a header by its time. A compressed file whose original is still there does not count as one that stays, since it may lack the last lines, and has yet to be given its time. That failed one of 38,880 runs of `TestRealLogrotate` (`TestAFileThatIsStillBeingCompressedRaisesNoAlarm`). One of the next 25,920 runs failed because the outbox remembered a compressed file as a copy of a stretch when both were only a header. A late line then made the stretch longer, and the file stayed its witness until logrotate gave it its time. Such a file is now judged again when a stretch's first lines grow (`TestACopyOfOnlyTheHeaderIsNoWitnessForALateLine`). Seven whole matrices, 90,720 runs, have passed since.

`TestRealLogrotate` once forbade the alarm, which no shipper that admits such a loss can obey. It now has a model (`alarm_model_test.go`) that says for each poll whether the alarm is due, and fails if it is missing or comes unbidden. Only where the shipper looked while logrotate ran, or two empty files have one time, can both answers be right. `TestTheAlarmComesExactlyWhenItIsDue` plays the model with no race.

A shipper that is running no longer raises it, however long its branch keeps it from looking, if rotation replaces the live file: the kernel counts the rotations (`TestARunningShipperCountsTheRotationsBetweenItsLooks`). A stopped one has no such witness. A hard link to the live file would be one, but logrotate refuses a log that has two names.

Closing more of [bug 16](016-lines-lost-unseen.md) added cases, each of which looks like a loss. With `copytruncate` or `copy`, the alarm now also comes if the log has been written and an empty copy is among those that are left, and with `copytruncate` if the shipper had seen no rotated file. It comes if an empty log is touched or truncated and no copy is made, or is deleted while the shipper is down.

Two of the new ones were mended. The kernel gives a file its time before its bytes, so a look during the first write to an empty log took that for a truncation; the shipper now waits up to 250 ms and looks again (`TestAFirstLineThatIsBeingWrittenIsNoTruncation`). And a live name that is a link is made again at each reload, so its arrivals are not counted (`TestALinkThatIsMadeAgainIsNoLostFile`).

**Why the rest cannot be mended.** Each alarm that is left has a twin that loses lines and leaves the same files. `TestALossCanLookLikeOneRotation` shows that for a rotation, and `TestALossInAnEmptyLogCanLeaveNoTrace` for an empty log that is touched.
The time of access does not help, though `touch` sets it and a truncation does not: a script may do both. A shipper that stays silent in one history stays silent in its twin, which is [bug 16](016-lines-lost-unseen.md), and worse.

**Test.** `TestOneRotationOfAnUnseenFileRaisesNoAlarm`, marked as open.

**The cost.** Until a retention passes, a hit ratio needs a window that starts after the alarm.

The alarms that the model forbade have led to bugs [360](360-noise-as-a-witness.md), [400](400-an-empty-copy-was-no-copy.md) and [401](401-a-live-file-was-being-shredded.md).

**A rare case** with `nocreate`, `compress` and `shred` had another cause, and is mended as [bug 611](611-a-file-wiped-during-a-look.md).

**Tests that are gone.** Commit `540b1430` took out `TestACopyOfOnlyTheHeaderIsNoWitnessForALateLine`, `TestAFileOnItsWayOutRaisesNoAlarm`, `TestAFileThatIsStillBeingCompressedRaisesNoAlarm`, `TestAFirstLineThatIsBeingWrittenIsNoTruncation`, `TestALinkThatIsMadeAgainIsNoLostFile`, `TestALossCanLookLikeOneRotation`, `TestALossInAnEmptyLogCanLeaveNoTrace`, `TestARunningShipperCountsTheRotationsBetweenItsLooks`, `TestOneRotationOfAnUnseenFileRaisesNoAlarm`, `TestTheAlarmComesExactlyWhenItIsDue` and `alarm_model_test.go`.
