# Bug 907: random histories lost lines unmarked

**How it showed.** `ship.TestRandomHistoriesCountEachRequestOnceOrMarkItsTime` plays rotations, copies, restores, lost outboxes, wrong times and damage. It found four kinds of request that were neither counted nor in a gap.

**Found by** a model writing that test.

**Cause.** A line that was cut just after its request passed for the next line's user. One that was cut after its size, at the end of a rotated file, passed for whole. A time in the future bounded a bad line's gap. A new outbox skipped the first line after a spool's zeros, if the format has no mark.

**Fix.** A quoted request before the time is a joined line, and no client can write one. After the first run, a closed file with no last newline is a gap. Future times bound nothing. A new reader takes such a line.

**Test.** That test, and `TestALineThatIsCutAfterItsTimeIsAGapWhateverFollows`, `TestAWrongTimeBoundsNoGap` and `TestANewOutboxSkipsNoLineAfterASpoolsZeros`.

**Cost, and what is left.** The suite plays 200 seeds, with no imports or moves. Of 4,000, only seed 971 fails: it loses nothing unmarked, but a gap lasts until one more line has come.
