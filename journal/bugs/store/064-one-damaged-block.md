# Bug 64: one damaged key or old baseline stopped all updates, all backups or the start

**How it showed.** After one flipped bit in an old key, the branch refused every batch. One in an old baseline stopped backups for weeks, or the next start.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** A checkpoint tried the same merge of key files for ever. Nothing ever gave up a damaged baseline, and a start read the header of each.

**Fix.** A key file in which a merge meets damage is left out of merges. A start only checks that the baselines are there. Damage brings on a checkpoint, which saves the counts from memory. A backup that meets damage still fails, but the branch then reads its baselines again and drops the damaged ones, so that the next succeeds.

A damaged key still stops backups (bug 159), since its text is nowhere else and a restore takes no damaged file. So does damage to the horizon's baseline, until the horizon moves.

**Test.** `store/keys_damage_test.go` and `store/baseline_damage_test.go` in `store`.

**Cost.** Windows that start or end at a dropped baseline are refused.
