# Bug 2500: the time to word a reply counted as its asker's

**How it showed.** On a machine at a load of about 200, one of 60 askers of a large answer was hung up on before it had been sent a byte.

**Found by** a full run of the tests, in `e2e.TestEachOfManyNewAskersIsAnsweredThoughNoneHasReadYet`.

**Cause.** An asker's 2 s began when its answer got room, and the answer is worded after that. A busy coordinator spent them itself. We inferred this from the code, and then showed it on a virtual clock.

**Fix.** Nobody is hung up on while their ranking is being worded, and their time starts when it is ready.

**Test.** `replybudget.TestNobodyIsHungUpOnForTheTimeThatTheirReplyTookToWord`.

The first test words 300 MB, and no answer waits over a minute for room. At a load of 145 it took 58 s under the race detector and 8 s without. So `scripts/test-all` now runs it without, as it does its two neighbours on long keys. Its askers, sizes and limits are the same. Its second reader called that weaker, since the race detector no longer sees it.

**What is left.** The wording of other replies, which are smaller, still counts as the asker's time.

**Cost.** A ranking takes a lock twice more, which we did not time.
