# Lines that were lost, and nobody at headquarters knew

**How it showed.** A log that was deleted before it was read, or lines that a left-over `--from-end` skipped, were missing from exact answers with no sign. If the live file was empty when the shipper stopped, not even its own log said so.

**The cause.** The shipper only wrote a warning at the branch, where nobody reads it. It noticed a lost file by its cursor, and an empty file has none.

**The fix.** The outbox notes that lines may be missing, in the same write as whatever showed it. The shipper then sends an empty batch that marks every counter as partial, so answers say `partly_counted`. It does so for a file that vanished and was not open to its end, for a skip after a lost outbox, for a doubt whose file went unsettled, for a hundred lines in a row in another format, and when the live file was empty and no file of the last look is left. A full counter already marked its batch.

**Tests.** `coordinator/lines_lost_unseen_test.go`, `ship/outrun_in_silence_test.go` and `ship/whereabouts_test.go`.

**The cost.** The mark stays, so questions without a window give no hit ratio afterwards. It can be a false alarm, when rotation took just the files that had been read. A file that is made and deleted within a minute, under a running shipper, still goes unnoticed.

**Holes found later.** With an empty live file, an old file that rotation had forgotten, or a reused inode, hid a loss. Now only the newest file of the last look shows that nothing is missing, and an inode is known with its time of birth. Rotating an empty log while the shipper was down raised a false alarm, and so did a hundred foreign lines scattered through one batch, which a client can cause where nginx's errors share the file. An empty file is now known by its time, and the lines must be in a row. `ship/ordinary_life_test.go` shows these. A forgotten file still hid a loss if all the newer ones were empty; now the newest of those decides (`TestAStrayFileBehindEmptyOnesDoesNotHideALoss`).

**Still open**, in `TestAFileThatTheShipperNeverSawIsAdmitted` and `TestASpellThatAPatternDoesNotFitIsAdmitted`. A file that comes and goes between two looks leaves nothing behind. Nor does `copytruncate` leave anything to miss if the shipper has never seen a line or a rotated file, and a forgotten file that is the only rotated one passes for yesterday's. To mark every such rotation would mark each night of a log with `rotate 0`. Lines that a pattern does not fit are never admitted, since a pattern may be meant to pass over some, and a client may be able to write them. [Bug 110](bug-110-false-alarm-of-missed-lines.md) has the false alarms that are left.
