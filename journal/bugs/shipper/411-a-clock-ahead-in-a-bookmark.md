# A clock that had been ahead put later files in doubt

**How it showed.** A few lines had once been dated a year ahead. After the shipper had gone on from a bookmark, each rotated file that it had not seen live needed `--count-file`, until that date.

**Found by** a check of the fix to [bug 381](381-after-a-bookmark.md) on real nodes.

**The cause.** The outbox kept the latest time in any stretch, and doubted each new rotated file that started by then.

**The fix.** That time is now at most the moment of going on, or the marked stretch's own latest time if that is later. A file that starts after it is doubted only if it is itself dated ahead, or the latest time has passed.

**Test.** `TestAClockThatWasAheadPutsOnlyItsOwnFilesInDoubt`.

**The cost.** The outbox's header gains `OthersAhead`. If the marked stretch itself starts or ends ahead, the doubts last as before.
An outage across that latest time can still need a person, once. The fix opened [bug 414](414-a-file-back-on-its-wrong-date.md).

**Tests that are gone.** Commit `540b1430` took out `TestAClockThatWasAheadPutsOnlyItsOwnFilesInDoubt`.
