# Bug 1024: three large tests failed on a busy machine

**How it showed.** `TestTPUTOnLongKeysCallsNoHealthyBranchUnreachable` and `TestALargeQuestionOnLongKeysLosesNoBranch` sometimes had a healthy branch `late`. In `TestATotalThatRestsOnASampleIsMarked` the keys had not moved after three minutes.

**Found by** CI.

**Cause.** The first two move 20 MB of keys. They take 2 and 6 s, but 19 and 29 under the race detector. With six such runs on two cores, seven of twelve failed. Each time the round's deadline had passed, and the call had been silent for under 0.2 s. So no branch was misjudged: the question's `wait` had run out. The third, which takes 4 s without the detector, was not reproduced.

**Fix.** They run without the race detector, with the same sizes and limits.

**Test.** The three themselves.

**Cost.** The race detector no longer sees these three runs.

A second reader found no cause for taking the test of a sample from the race detector, so it is back there.
