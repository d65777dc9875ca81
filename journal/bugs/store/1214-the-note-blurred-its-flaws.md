# Bug 1214: the note blurred its flaws

**How it showed.** After a restore beside the note, a window was exact without lost late lines, if the backup had other late lines of that time, or gaps on both sides (`noted-flaw-taken-for-known`). With 70 even gaps, a restore that lost nothing spoiled all the time between them (`lossless-restore-spoils-all-history`).

**Found by** a model testing the fix of [bug 1205](1205-flaws-died-with-the-disk.md).

**Cause.** Over 64 periods were joined at ever doubled distances, both in the note and in the list that it was compared with. And late lines passed for a gap, though they spoil no window that has their batch.

**Fix.** The note is as fine as the folder's records. Late lines are listed with their batches, and are known only by the very same record. A join also no longer lets an inherited gap accept another.

**Test.** `TestOlderLateLinesDoNotHideLostOnesOfTheSameTime`, `TestARestoreAmongManyGapsSpoilsOnlyTheLostOnesTime` and `TestAnInheritedGapAcceptsNoOtherByAJoin`.

**Cost.** A note has 24 bytes for each gap and about 60 for each record of late lines, so about 21 kB with 256 of both, which is the most. It had 1.5 kB. Listing and encoding 256 gaps takes 39 µs for each note, and took 24 (`BenchmarkFlaws`, one run each on a busy machine).
