# Bug 4104: a restored shop left its whole month

**Found by** a model testing everyday use.

**How it showed.** After a restore and a whole replay, `top --since` that month had nothing from the shop, for good.

**Cause.** `lossIn` refused every window that overlapped a replayed loss.

**Fix.** Once the replay is whole, a window is exact if it holds both the loss and the replay. Every window is, if only logs were replayed, since their batches go back to their own times.

Two simpler rules failed. Trusting a loss's `moved` alone misses a replay that came before the loss was known. And a loss that another disk wrote off looks replayed on this one, so a loss now says whether it is `mendable`. Those of earlier formats do not, and keep their windows spoilt.

**Test.** `TestWindowsHoldTheirOwnRequestsAfterAWholeReplay` and `TestALogsReplayLeavesEveryWindowExact`. Four older tests demanded the refusal, and now demand the true value.

**Cost.** A field in format 11.
