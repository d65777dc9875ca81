# Bug 4256: damage ended timed backups, or passed unmentioned

**Found by** models testing a branch's store, and following leads.

**How it showed.** After one bad bit in an old baseline, every timed backup was thrown away, for up to 15 months. One that lacked damaged counts was shown as good.

**Cause.** `take` refused any `Shortfall`, and looked at none of the archive's other flaws.

**Fix.** The new backup is always kept, and `/readyz` gives what it lacks as a problem, also after a restart. An older one goes only if the new one has all of it, as before.

**Test.** `TestTimedBackupsGoOnAfterDamageAndSayWhatTheyLack`.

**Cost.** The newest backup is read once more after each start, 30 minutes later.
