# Bug 2825: waiting lines were checked only at a start

**How it showed.** A bit of `waiting.log` was flipped while the shipper ran. The wait ended by itself, and an exact answer had a key that nobody had asked for. A failed `ship --once` also left the file behind.

**Found by** a model flipping that bit.

**Fix.** The sum is checked whenever a wait ends, and a mismatch is a gap. The file is deleted whenever the saved state does not need it.

**Tests.** `ship.TestLinesThatAreDamagedDuringAWaitAreAGap` and `ship.TestARunWithOnceLeavesNoCopyOfTheLines`.
