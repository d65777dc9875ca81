# Bug 4601: logs that are read again after a dead disk make a stored month incomplete

**Found by** a model testing questions and reports.

**How it shows.** A shop's disk dies, and the loss is accepted. A new shipper then reads the logs that the cache still has, which begin in the middle of a day. That day's month was `stored`, and is incomplete for good, by that one day. Its numbers stay right.

**Cause.** The lines are a revision after a loss, so the day's entry is `Refilled`. Only equal counts end that doubt, and the new disk has just a part of the day.

**Options, neither built.** Ending the doubt because the new disk has less would give a wrong `stored` when its lines are other ones, as from another log. Hours could be compared instead of days, but a branch keeps none that old, and the first hour is a part too. Nothing that headquarters stores shows that some lines are among those of a total.

The same log's name would be no proof either. A shipper with `--from-end` leaves lines out, and a shop may have two logs. So a run whose 50 lines are among the stored 100, and one whose 50 are others, leave the same entries, mark and new disk.

**Test.** `TestAMonthStaysWholeIfANewDiskIsGivenSomeOfItsLinesAgain`, which is expected to fail.
