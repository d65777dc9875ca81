# Bug 4053: a fast coordinator stored an unfinished month as whole

**Found by** a model testing operators' tasks.

**How it showed.** With a coordinator's clock a month fast for a minute, the present month was later `stored` with 100 requests of 1,100.

**Cause.** Only the coordinator's clock said that the period had ended.

**Fix.** An entry is whole only if the branch's own clock had passed the end. A branch whose clock is set back makes a revision.

**Test.** `TestAnEntryIsWholeOnlyIfItFollowsItsPeriodAndEveryRevisionOfThat` and `TestAClockThatIsSetBackRevisesTheTimeThatWillComeAgain`.

**Cost.** None.
