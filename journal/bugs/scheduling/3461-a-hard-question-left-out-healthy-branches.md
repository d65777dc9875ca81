# Bug 3461: a question that is hard for all left out its largest branches

**How it showed.** On the whole fleet with all up, two first-time questions with filters listed 1 and 9 healthy branches as `late`.

**Cause.** Work of 5 s was evidence of a hung disk, whatever the question. For those two, nine tenths of the branches needed 1.7 and 1.9 s, and the busiest over 5.

**Fix.** A branch may also work five times as long as nine tenths took over the first round. A hung disk costs such a question that much more.

**Test.** `schedule.TestLongWorkIsNoEvidenceIfTheQuestionIsHardForAll`. The whole fleet has not been run again.

**Beside it.** There a congested link ended rounds of incomplete answers at 2 to 4 s for over ten seconds. We infer that it was waiting for its share, which is no lag, and had had its one lapse of the minute.
A link whose rate has halved may now be the one in a thousand for as long as that lasts (`TestABranchWhoseRateHasFallenCanBeTheOneInAThousandForLong`).
