# Bug 4104: a restored shop left its whole month

**Found by** a model testing everyday use.

**How it showed.** After a restore and a whole replay, `top --since` that month had nothing from the shop, for good.

**Cause.** `lossIn` refused every window that overlapped a replayed loss.

**Fix.** Once the replay is whole, a window is exact if it holds both the loss and the replay.

The first fix also made every window exact if only logs were replayed, since their batches go back to their own times. A model testing it showed that they do not: a line from a wrong clock is placed by what the branch knows when it arrives, so a window was exact and empty after the replay. Nothing that survives the loss says where a batch went at first, so that half is undone.

A loss that another disk wrote off looks replayed on this one, so a loss now says whether it is `mendable`. Those of earlier formats do not, and keep their windows spoilt.

**Test.** `TestWindowsHoldTheirOwnRequestsAfterAWholeReplay` and `TestALogsReplayIsExactOnlyInAWindowThatHoldsAllOfIt`. Four older tests demanded the refusal, and now demand the true value.

**The judge.** `window-bounded` took a branch's answer for a window as proof that it can bound any part of it. Before this fix, no window with a replay was answered. Now one is, and a part whose edge lies within the replay still has no bounds, so the check failed once (seed 757727231). An answer for a window with a replay now binds the branch for that window only, which leaves out no answer that 0.3.0 gave.

**Cost.** A field in format 11.
