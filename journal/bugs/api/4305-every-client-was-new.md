# Bug 4305: every client was new beside a window that had expired

**Found by** a model trying the console in a browser.

**How it showed.** Clients that were compared with a window older than `personal` were all "≈ new". By rise, the reason was "lacks lines of its log".

**Cause.** The change ignored what a branch that answered lacks. The reason did not tell deleted counts from a gap.

**Fix.** The earlier figure is unknown if it is 0 and a branch answered only in part, and then so is the change. Windows are not comparable if a branch has not counted their key space. The reason names the setting.

**Test.** `TestNoRowIsNewBesideAWindowThatIsNoLongerKept` and `TestABranchIsLeftOutOfARiseForItsTrueReason`.

**Cost.** One shop that does not count a key space makes every change in that space unknown.
