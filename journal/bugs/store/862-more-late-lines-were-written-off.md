# Bug 862: more late lines were written off

**How it showed.** After 851, a window was still exact without a lost backlog if the backup was of format 8, or if neither a note nor a mark listed the batch.

**Found by** a model testing that fix.

**Cause.** A producer with no recorded last line passed for one without a log. And of the producers that had not called, only feeds were doubted.

**Fix.** Only a producer that is known to be `plain` is excused. An acceptance covers the backlog of each that has not called, but for imports that have ended.

**Test.** `TestAProducerOfFormat8MayHaveLostABacklog` and `TestAnyProducerButAFinishedImportMayHaveLostLines`.

**Cost, and what is left.** After a restore without the note, a retired shipper marks the windows since its last line, and a producer that has been silent since the upgrade marks them all. They keep their counts and bounds. A producer that no survivor knows marks none before the backup.
