# Bug 1259: a move told the spool's reader nothing

**How it showed.** A move of Squid that was killed and run again gave a gap with no start, which spoiled every earlier window. And a spool that was deleted between a move and the shipper's first reading lost its lines with no gap.

**Found by** a model testing upgrades, and one extending the random histories.

**Cause.** After the moved log, the reader began the spool as a new shipper does.

**Fix.** It starts from the old log's last line, or the spool's birth if that is earlier. A spool that is younger than the log's renaming has replaced another.

**Test.** `ship.TestTheGapOfAMoveStartsAtTheMove` and `TestASpoolThatIsDeletedJustAfterAMoveIsAGap`.

**Cost, and what is left.** Both need a file system that keeps times of birth. A later `chmod` of the moved file hides such a deletion.
