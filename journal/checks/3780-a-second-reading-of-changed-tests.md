# 3780. A second reading of changed tests

A model that had written none of them read each change, and asked whether the test is as strict as before, or as its subject needs. Five left something untested, and now have a test for it. No fault of the product was found.

| Change | As strict? | Planted bug that it catches |
| --- | --- | --- |
| The twins wait by `awaitBehind` (`d0a764a9`) | Yes. It allows `unreachable` for a while, but now sees every answer from the twin's stop on, and any that counts the branch fails at once. | A branch that is behind is called unreachable. |
| The keyboard's 16 tabs (`53d9c78f`) | Yes. The form has one more field, and the count is still exact. | That field is hidden again. |
| The doctor waits for the coordinator (`760d5355`) | Yes. It adds an assertion, and keeps the rest. It hides no fault: a coordinator that has not read its store answers 503 by design. | None was tried. |
| `Sums` became `MonthSums` (`14013619`) | Yes, the assertions are the same. But `f045a238` then let the caller choose whose hours are read, and **no test of months' reports saw that for a shop that is away.** `TestMonthsOutlive…` now does. | The hours of an absent shop are not read. Those of a shop with a written-off loss are not read. |
| `TotalsShare = 1` (`c639cda0`) | Yes, since no test asserted the pace. But **none ran at the real share any longer.** `TestStoredTotalsAreFetchedInAFiftieth…` does. It bounds the wait only from below, so a busy machine cannot fail it. | The share is 20%: three periods in 0.6 s, where 2.5 s is the least. |
| `TestRealCachesGiveTheOtherSpaces` asks for personal data (`14cce6d5`) | **Less.** Types and origins were no longer checked in the default configuration. `TestSpoolsHaveNoClientOrAgentUnlessAsked` now checks them. | Squid's format lacks the type. |
| P30 and P31 are judged only for objects (`eac2d81b`) | Yes. Objects are judged as before, 0.2.0 had no other space, and every bound that is given in one is still checked. What is left for other spaces, a bound from the same question, had **a loose assertion** in `TestNoSpaceSeesAnothersKeys`. That now names the row and the snapshot. | The judge passes over objects. Another space keeps its first report. |
| `TestABranchThatHasAlwaysLagged…` (`037a170a`) | It follows a deliberate change of the rule, so its old case cannot be restored. **That case had no test.** `TestARushDoesNotWait…` now has the branch that kept up with one question, so both sides of the rule are held. | Lag counts only after three calls in time. Lag counts with none. |
| `TestAlertsNameRealSeries` excuses six series | **Less.** `TestAlertsNameRealSeriesOfBranches` now holds those names, and their counters, against what the coordinator's collectors write. | Two series are renamed. An alert names `errors_500`. |

Each test that changed here passed 10 times under the race detector, on a crowded machine.

**A wrong guess.** The test of the pace first counted `treetop_questions_total`, which leaves out the keeper's questions. It now counts stored periods.
A bug that needs two calls in time is not caught, since one question can make two.
