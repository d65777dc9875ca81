# Bug 330: no mark was raised while a branch's settings differed

**How it showed.** A branch was restarted with a new `--retention` before its coordinator, and acknowledged four batches. The coordinator polled it and showed its seq.
Its disk then went back to before the change, and the answer was exact without those batches.

**Found by** a test of real processes against promises P39 and P40.

**Cause.** `session.observe` returned before it raised the mark if the two hellos disagreed in anything.

**Fix.** It now returns that early only for another protocol or secret, under which progress and tips cannot be compared. With other counters, another hour or another retention the branch
raises its mark and is told its debts, but is still not counted. Its coverage stays out of the mark, since that is in terms of its own settings.

**Test.** `fleet.TestABranchWithOtherSettingsRaisesTheMarkAndIsToldItsDebt`. `TestABranchThatMayNotCountDoesNotRaiseTheMark` demanded the bug for another hour.
It is now `TestABranchWithAnotherSecretOrProtocolDoesNotRaiseTheMark`. `TestTheCoverageOfABranchWithOtherSettingsStaysOutOfTheMark` is for the coverage.
A second reader found the old test wrong and the new ones stricter. They caught all three mutations that were tried.

**Cost.** A branch that took batches under mistyped settings, and is then emptied, is behind until they are replayed or the loss is accepted.
If its `--counters` were in the wrong order, a replay is not enough: it shows `~reused` until `treetop accept-loss`. A digest goes by each counter's position, so the faithful replay looks like other batches.
To leave the digests of such a branch out of the mark would compare its batches by number alone, and other batches could then pass for them in an exact answer.

**Tests that are gone.** `TestABranchWithAnotherSecretDoesNotRaiseTheMark` has replaced `TestABranchThatMayNotCountDoesNotRaiseTheMark`. `TestABranchWithAnotherSecretDoesNotRaiseTheMark` has replaced `TestABranchWithAnotherSecretOrProtocolDoesNotRaiseTheMark`.
