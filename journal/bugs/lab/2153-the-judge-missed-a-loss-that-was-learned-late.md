# Bug 2153: the judge missed a loss that was learned late

**How it showed.** A branch and the lone coordinator were wiped together. The branch answered for a window, and a second later its silent producer showed it a loss. The window then held the replay, and had no upper bounds. That broke `window-bounded`.

**Found by** the lab's check, in a run for bug 2150.

**Cause.** P30 promises no bounds once a branch "has learned of a loss or replayed one". The judge dated that by the wipe alone.

**Fix.** It also dates it by the 409 that shows the loss, as `behind` does. Bounds are demanded before that, and again in any window for which the branch has answered since.

**Test.** Four rows of `TestJudge`, of which three must break the rule.
