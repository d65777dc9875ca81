# Bug 1811: reports were not dated against the flaws in a log

**How it showed.** A branch with a gap went missing, and then:

- A row was `certain` in a window from before that gap, though a second gap or late lines were known to fall in it.
- Such a window had no bounds, though it had been exact since the gap.
- No window had any, if a restarted coordinator had polled the branch and not yet read it.

**Found by** a model testing the fix of bug 1805, which caused the last two.

**Cause.** The coordinator inferred a new flaw from a lost edge, or from a count of gaps that began at 0. But the first gap takes all earlier edges. And it dated a report by its snapshot, which stops at a closed window's end.

**Fix.** Each reply names the last batch that told of a gap, and the last with misplaced lines. The later is saved with the head. A report that was read before it serves only in a window whose edges the record has. A poll takes the bounds away only if its gap is after the head. A loss no longer counts as a flaw, which had broken `e2e.TestAReplayDoesNotMakeAnEarlierSnapshotWhole`.

**What is left.** A branch of an earlier release names neither: see [bug 2050](2050-an-older-branchs-gap-had-no-date.md). Polls act only on gaps, and empty the cache of answers only if their count rises. We did not empty it at every flaw, since one shipper's backlog would then turn it off for the fleet.

**Tests.** `e2e.TestAReportServesUntilTheNextFlaw` and `TestAnOldGapTakesNoBoundsAtARestart`.

**Cost.** A branch with flaws sends two more numbers in a reply, from at most 512 records, which we did not time. Its saved head has one more, behind a flag, so older heads are read as before. A new flaw still takes the bounds of windows that ended before it, until they are read again.
