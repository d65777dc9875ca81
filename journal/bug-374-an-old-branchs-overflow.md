# Bug 374: the overflow of a branch of `789d2df` became exact, and was a row (open, in part)

**How it showed.** A full branch of that build had counted 100 requests for a new key as `(other)`. An incomplete answer had a row `(other)` of at least 100.
Once the branch had room, as a retention can give it with nobody's doing, the answer was `exact (other)=100 /a=2 /b=1`.

**Found by** the tester of the operator's tools, who saw the row and suspected the rest. Both were then shown with real processes.

**Cause.** That build does not tell what it has not named ([bug 60](bug-60-flood-of-urls.md)). A coordinator took its gaps for an overflow only while it was nearly full.

**Fix.** A batch that overflows both names its counters and leaves them out. So a coordinator also doubts such a branch if some counter was left out in or after the first batch that named it. While it doubts one, a ranking has no row `(other)`.

**Test.** `coordinator.TestTheOverflowOfThatBuildIsNoRowAndIsNotExactOnceItHasRoom`.

**Cost.** Such an answer may have one row fewer than was asked for. Until it is upgraded, a doubted branch is listed as full wherever the window has a gap in a counter that is asked for.
One whose shipper has missed lines is doubted too. The answer advises to upgrade it.

**Still open.** A batch that is partial in a counter does not name it. If all batches up to the last overflow were partial in its counters, the branch looks like one whose log has no cache status, or which gained a counter.
Its answers are exact once it has room, and say "partly counted". To doubt all of those would make a fleet's answers incomplete during every upgrade from that build. The test's case "always partial" is marked as expected to fail.
