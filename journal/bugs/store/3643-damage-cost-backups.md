# Damage cost backups that were sound

**How it showed.** With a branch's newest timed backup damaged, the next one deleted the good copy before it, and left one good copy and not two.
At headquarters, one record of `totals.db` that failed its checksum made every later `treetop coordinator backup` fail, under any name. An old hour is never fetched again, so that was for good.

**The fix.** Only a copy that reads back counts as one of the two. Totals with damaged records are saved, and the command says so. They replace no file that has those records sound.

**Tests.** `TestADamagedTimedBackupDoesNotPushOutAGoodOne` and `TestTotalsWithADamagedRecordAreSavedButReplaceNoSoundCopyOfIt`.
