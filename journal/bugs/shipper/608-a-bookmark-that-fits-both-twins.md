# Bug 608: Twins counted twice after a restore under a new outbox

**How it showed.** 20 equal requests, a rotation, and 12 more in that second. A backup was taken, and the branch and the outbox were lost. After the restore the shipper went on from the bookmark, and 33 requests counted as 53.

**Found by** a tester, with real programs.

**Cause.** The bookmark fitted both files, and the shipper gave them one cursor. What the two had beyond it, or instead of it, then seemed new.

**Fix.** A bookmark whose place is also in the live file's twin is not used.

**Test.** `ship.TestABookmarkThatFitsBothTwinsCountsNothingTwice`.

**Cost.** The shipper then stops until a person decides. That is a case of [bug 111](111-restore-under-a-new-outbox.md), and the test's last step is marked so.

**What the next tester found.** They still counted twice if a rotation came before the restore, or with no times of birth. Now no bookmark is used that fits two files and lies in their first moment (`TestABookmarkThatFitsTwoRotatedTwinsCountsNothingTwice`).
The shipper then stops too, also in one case that it had got right.
That also stopped it at an ordinary log with a plain copy beside it, as a further tester found. Now the two files must part after that moment (`TestABookmarkInTheFirstMomentOfACopiedLogIsUsed`).
A copy that has only the log's first second still passes for a twin, and stops the shipper where it used to go on. That case has no test of its own.

**Tests that are gone.** Commit `540b1430` took out all that this entry names.
