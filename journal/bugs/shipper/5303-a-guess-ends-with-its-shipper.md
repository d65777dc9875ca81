# Bug 5303: an unproved guess ended with its shipper

**Found by** a model testing the fix of [bug 5300](5300-new-lines-were-passed-over-as-old.md).

**How it showed.** New lines were wrongly passed over as a file that is read again. Before that became a gap, the shipper was retired or went back to 0.3.0. Answers were then exact without them.

**Cause.** The doubt was only in the outbox's state.

**Fix.** The shipper reports a guess at once, as it does the doubted lines of [bug 4700](4700-doubts-end-with-their-feed.md), and sends no batch until the branch has that report. The branch makes a gap if the feed is retired or replaced. After a proof the shipper catches up, which clears the doubt. No request is turned away.

That did not mend a rollback, since 0.3.0 catches up under the same sender, and so cleared the doubt. Reports now have the header `Treetop-Keeps-Doubts`, and catching up without it makes the gap. This also covers bug 4700's lines. A parameter would not do, because an older branch refuses one that it does not know.

**Tests.** `TestTheBranchIsToldOfAGuessUntilItIsProved`, and "rolled back" in `TestDoubtedLinesAreAGapOnceTheirFeedHasGone`.

**Cost.** Answers list the branch from the guess until the shipper catches up, which on a quiet log is 40 s after the proof. A feed that is retired in those seconds leaves a needless gap. The path of a batch was not timed: it gains a few looks at the list of rereads, which is usually empty.

**What is left.** The branch cannot know of a guess that is made and rolled back while the shipper cannot reach it.

**On real processes,** 3,000 lines of a file of 400,000 came again. Answers stayed incomplete after `retire-feed` and after a rollback, and were exact once the rest had come. Without the header, the rollback was exact after 41 s.
