# Bug 2840: a link lost the last report of a branch that was away

**How it showed.** In the demo, with truro paused, the last 15 minutes had 19 of 20 rows certain. Its copied link had 12. A directory that was proven when typed "could change" when it was clicked. All bounds were true.

**Found by** a model testing the console in a browser.

**Cause.** [A link now fixes its window's end](../../decisions/api/2742-the-window-of-a-link.md), a few minutes ahead. A report on the open window is on another selection, so it gave only loose upper bounds.

**Fix.** The console asks about a window that has yet to end as about an open one. It asks again with the end if any snapshot is from after that, so its own clock decides nothing.

**Not chosen.** The proof could admit an open report that was taken before the end. That would serve every client, and after the end too. But exactness would then rest on one more rule about a branch's clock.

**Tests.** `console.TestAWindowThatHasNotEndedKeepsTheLastReportOfABranchThatIsAway`. `TestALinkADrawerAndADirectoryKeepBothEndsOfAWindow` has the slow clock.

**What is left.** Once the window has ended, a branch that is still away has the looser bounds, as in any closed window.
