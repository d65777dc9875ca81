# Bug 2400: a round that only turned out too long named no wait

**How it showed.** `plan.TestTheWaitThatIsQuotedSuffices` failed on a fresh draw: an answer that was not exact named a wait of 0 s. The scheduler has the same hole, on a virtual clock.
After a first round of 58 s, two healthy branches whose keys needed 15 s were `late`, and the answer named no wait.

**Found by** CI. A model then swept the test's space, where about one draw in 8,000 failed, and so about one run of CI in 80.

**Cause.** The plan named a wait only for a round that had *looked* too long, and the scheduler only for a reply of 20 s or more. The sweep showed three faults:

| Fault | Example |
| --- | --- |
| Every round seemed to fit, and one did not. | On a plateau, a guess brought four times the ceilings that were expected. A branch listed 7 KB from below its threshold, where nothing was expected. |
| The wait took the later rounds to be as long as the second. | All of a plateau survived, so 78 s were named and about 130 were needed. |
| The next guess gave the lost branches' part of τ to the others. | When they came back, the thresholds left too little slack, and the second try listed everything. |

**Fix.** One rule: a branch that has overrun a round is over budget, however short the round looked. The wait then allows for a list of everything, up to ten budgets long, and the view keeps its thresholds.
The scheduler says that a branch has overrun if the round's time ends while its reply is coming at its link's pace.

Counting the real bytes of each reply against the budget was tried first. It mended only the first example, and measured every page.

**Tests.** `plan.TestAnOverrunThatNoEstimateForesawQuotesAWaitThatSuffices` keeps five draws. `schedule.TestAReplyThatTheEndCutsOffNamesAWait`. [Check 2401](../../checks/2401-many-more-draws.md) has the sweeps.

**Cost.** No round ends at another time. Such a branch is `over_budget` where it was `late`, and without a `wait` the one that is named can be over 20 minutes, which is mostly far more than it needs.
The plan's test still ends rounds sooner than the scheduler does. For a reply of 20 s or more the scheduler names its own wait, as before, and the view's thresholds are still split anew.
