# Bug 374: the overflow of a branch of `789d2df` became exact, and was a row

**How it showed.** A full branch of that build had counted 100 requests for a new key as `(other)`. An incomplete answer had a row `(other)` of at least 100.
Once the branch had room, as a retention can give it with nobody's doing, the answer was `exact (other)=100 /a=2 /b=1`.

**Found by** the tester of the operator's tools, who saw the row and suspected the rest. Both were then shown with real processes.

**Cause.** That build does not tell what it has not named ([bug 60](../scheduling/060-flood-of-urls.md)). A coordinator took its gaps for an overflow only while it was nearly full.

**Fix.** A batch that overflows leaves its counters out. So a coordinator doubts every gap of such a branch. While it doubts one, a ranking has no row `(other)`.

At first it doubted only a counter that was left out in or after the first batch that named it. But a batch that is partial in a counter does not name it, so a branch whose batches had all been partial was still exact.
We had left that open for its cost. A second reader pointed out that a cost is no reason to keep a wrong answer.
Its tester found that the views which an earlier coordinator had saved still vouched for such a branch, with bounds that were too low. The saved flag now has another name, so the old one is not read.

**Test.** `item.TestAnEarlierBuildsWordOnWhatIsUnnamedIsNotRead` and `coordinator.TestTheOverflowOfThatBuildIsNoRowAndIsNotExactOnceItHasRoom`. The cases "always partial" and "named only later" fail with the first fix.

**Cost.** Such an answer may have one row fewer than was asked for. Until it is upgraded, a doubted branch is listed as full wherever the window has a gap in a counter that is asked for.
That includes one whose shipper has missed lines, whose log has no cache status, or which gained a counter. Such answers were only partly counted anyway, and those about its other counters stay exact.
The answer advises to upgrade it.
After a coordinator's upgrade or rollback, any branch's saved report gives no upper bound for a counter with a gap in the window, until that branch answers again.

**Tests that are gone.** Commit `2ee45b37` took out all that this entry names.
