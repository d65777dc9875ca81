# Bug 2152: a reply that was too long for a `wait` was called late

**How it showed.** With k = 10,000, keys of 400 bytes, 256 Kb/s and `wait=60s`, two healthy branches were `late` after 97 s. The answer said to ask with a wait, and named none.

**Found by** a model testing `1fec2a96`, as a lead. Another repeated it on real processes.

**Cause.** Each reply needed over two minutes of its link's share, so the wait really was too short. But a reply's size was heeded only without a `wait`, or if it came in pages.

**Fix.** A call that is given up while a long reply is coming over a sound link makes its branch `over_budget`, and names a wait by that size. That question now names 806 s, and is exact with it.

**Test.** `schedule.TestAWaitThatIsTooShortForALongReplyNamesALongerOne`.

**Cost.** One more look at each call that is given up. No round ends at another time.
