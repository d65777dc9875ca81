# Lines that were lost, and nobody at headquarters knew

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** A log that was deleted before it was read, or lines that a left-over `--from-end` skipped, were missing from exact answers with no sign. If the live file was empty when the shipper stopped, not even its own log said so.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**The cause.** The shipper only wrote a warning at the branch, where nobody reads it. It noticed a lost file by its cursor, and an empty file has none.

**The fix.** The outbox notes that lines may be missing, in the same write as whatever showed it. The shipper then sends an empty batch that marks every counter as partial, so answers say `partly_counted`. It does so for a file that vanished and was not open to its end, for a skip after a lost outbox, for a doubt whose file went unsettled, for a hundred lines in a row in another format, and when the live file was empty and no file of the last look is left. A full counter already marked its batch.

**Tests.** `test/e2e/shipper_gaps_test.go`, `ship/outrun_in_silence_test.go` and `ship/whereabouts_test.go`.

**The cost.** The mark stays, so questions without a window give no hit ratio afterwards. It can be a false alarm, when rotation took just the files that had been read.

**Holes found later.** With an empty live file, an old file that rotation had forgotten, or a reused inode, hid a loss. Now only the newest file of the last look shows that nothing is missing, and an inode is known with its time of birth. Rotating an empty log while the shipper was down raised a false alarm, and so did a hundred foreign lines scattered through one batch, which a client can cause where nginx's errors share the file. An empty file is now known by its time, and the lines must be in a row. `ship/ordinary_life_test.go` shows these. A forgotten file still hid a loss if all the newer ones were empty; now the newest of those decides (`TestAStrayFileBehindEmptyOnesDoesNotHideALoss`).

**Files that the shipper never saw.** Five more ways to lose lines in silence are closed, with tests in `ship/unseen_test.go` and `TestAFileThatTheShipperNeverSawIsAdmitted`:

- *A file came and went between two looks.* The shipper now has the kernel count the files that take the log's name (inotify), and compares that with the files that are left. If it can get no watch it says so, and goes on without.
- *A forgotten file passed for yesterday's.* A rotated file now shows that nothing is missing only if rotation has touched it since, or a newer file continues its name.
- *`copytruncate` outran a shipper that had seen no file with lines, or left only empty copies, or none.* An empty log that has been written or truncated since now counts as rotated.
- *The shipper was killed in its backlog, and rotation took the rest.* The outbox now lists the rotated files that it has yet to read.
- *A pattern did not fit.* A hundred such lines in a row are now admitted as in any format, while the spell lasts as well as at its end, and also in a file that was rotated unseen. A pattern passes over lines on purpose by matching them outside its `url` or `key` group.

These cost one inotify instance, and one or two syncs for each rotated file that is new to the shipper. A client that can write a hundred lines in a row that a pattern does not fit can have hit ratios withheld. There are more [false alarms](110-false-alarm-of-missed-lines.md).

**Three more**, with tests in `ship/between_looks_test.go`. The first two came with the count of arrivals, since a shipper that has counted them raises no other alarm.

- *Rotation into another folder.* The kernel merges events that are alike and in a row, so several new live files counted as one. The shipper now watches departures too, which stand between them.
- *`shred`.* The empty file that the shipper had open was taken as accounted for, though it had been written and wiped.
- *A doubted rotated file that nobody settled* went with its new lines and no sign; only a live one was admitted. So moving a spare copy away now marks the counters too, unless `--skip-file` has settled it first.

**A few lines that do not fit.** Under a hundred in a row were taken for a server's error messages. Now one is admitted if it may be a request: it has a slash, or the pattern takes keys that are not URLs,
and it does not start as a remark or a message of nginx, Squid, Varnish or a container's script does. So is a line that is too long, or has a bad number or key.
A hundred lines of JSON in a row with no field for a key are now a spell too. Tests: `TestAShortSpellInAnotherFormatIsAdmitted`, `TestOneLineThatMayBeARequestIsAdmitted` and `TestASpellOfJSONWithOtherFieldsIsAdmitted`.

That costs hit ratios. One torn line, or a message of another program that has a slash, marks the counters. So can a client, with one request, where it can write a line that does not fit:
with a pattern that is too narrow, with JSON that is not escaped, or where error messages that quote its URL share the file.

**A log that is always emptied with no copy.** If the shipper has seen that done to the live file, and the file was written while it was away, it admits a loss (`TestALogThatIsAlwaysEmptiedWithNoCopyIsNotTrustedAfterAStop`).
That is a false alarm if the shop only opened, but each rotation of such a log raises one already.

**Still open**, in `TestLossesThatLookLikeAnOrdinaryDayAreAdmitted`. A stopped shipper last saw an empty log, which it had not seen emptied with no copy. The log is written, truncated with no copy, and written again.
`TestALossInAnEmptyLogCanLeaveNoTrace` shows that this leaves the same file with the same bytes as a log that was only written, and the last write sets its times in both. The shipper may not write to the log, so it can leave no mark there.
To admit the first would mark every start after a quiet night.
The same holds for a live file that rotation made while the shipper was stopped. A shipper that only waits for its branch sees the lines at its next try ([bug 582](582-a-log-emptied-while-the-shipper-waits.md)), and until then knows as little.

**Tests that are gone.** Commit `540b1430` took out `TestAFileThatTheShipperNeverSawIsAdmitted`, `TestALogThatIsAlwaysEmptiedWithNoCopyIsNotTrustedAfterAStop`, `TestALossInAnEmptyLogCanLeaveNoTrace`, `TestAShortSpellInAnotherFormatIsAdmitted`, `TestASpellOfJSONWithOtherFieldsIsAdmitted`, `TestAStrayFileBehindEmptyOnesDoesNotHideALoss`, `TestLossesThatLookLikeAnOrdinaryDayAreAdmitted`, `TestOneLineThatMayBeARequestIsAdmitted`, `ship/between_looks_test.go`, `ship/ordinary_life_test.go`, `ship/outrun_in_silence_test.go`, `ship/unseen_test.go` and `ship/whereabouts_test.go`.
