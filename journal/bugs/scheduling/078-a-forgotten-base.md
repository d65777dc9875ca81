# Bug 78: a panel whose branch had forgotten its report fetched nearly every key

**How it showed.** Other questions pushed a panel's last report out of a branch's memory, and the panel's window then moved. Over a slow link its answer was not exact.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** When a window had moved, the first round allowed a branch only one leader in place of a report. That left the second round almost nothing to choose names from, and a τ that was far too low.

**Fix.** Commit `9ae524a` removed that special case, so such a branch sends as many leaders as for a first-time question. Nothing more was needed.

**Tests.** `test/e2e/views_bases_test.go`, `plan.TestAWindowThatMovesAfterItsBaseWasForgottenIsNoWorseThanANewOne`.

**Cost.** Only a branch that has forgotten its base, or whose total has doubled, sends those leaders.

The test took 243 s under the race detector. It does not wait for anything: it counts 300,000 keys three times and asks 40 questions for 10,000 items, and about half of the processor's time is the detector's own.
