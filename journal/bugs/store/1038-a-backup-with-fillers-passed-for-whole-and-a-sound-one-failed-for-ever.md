# Bug 1038: a backup with fillers passed for whole, and a sound one failed for ever

**How it showed.** After one bad bit in the tail, the second `backup -` succeeded in silence, so the good backup was replaced. And one damaged five-minute baseline made every later backup fail. The second came from the fix of [960](960-a-backup-after-damage.md).

**Found by** a model testing the operator's tools.

**Cause.** The mark went by a list of damaged baselines, and not by what was written. A lost edge was forgotten only at the horizon, which never moves without a retention.

**Fix.** The one place that writes a filler reports it. A lost edge counts until it would have been retired.

**Test.** `store.TestABackupWithoutADamagedBaselineIsNoSubstitute`, and the test of damage to the tail in `moving_test.go`.

**Cost, and what is left.** A partial backup to a new file replaces nothing, so it is still saved with a warning.
