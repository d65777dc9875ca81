# Bug 583: A missing number was not admitted if the first one was free

**How it showed.** logrotate had `start 2`, or somebody had deleted `access.log.1` after it was read. The shipper was stopped over three rotations, and the middle file was deleted. The exact answer lacked its 500 requests.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** A change for [bug 474](474-a-file-deleted-out-of-turn.md), which ended a false alarm with days for names. If the last file that was read is the oldest, only its late change shows that the files move up. That sign was ignored unless the numbers started at 0 or 1.

**Fix.** That change is undone. The sign could be kept just for files that were changed together, but a slow compression or a `chmod` would then hide the loss again.

**Test.** `ship.TestAGapIsAdmittedWhateverTheFirstNumber`.

**Cost.** The false alarm is back: the files have days for names, the shipper is away over the end of a month, and the last file that it read is compressed or changed later. `TestDaysThatWrapRoundAndChangeLaterRaiseNoAlarm` is marked as open, under bug 474.

**Tests that are gone.** Commit `540b1430` took out all that this entry names.
