# Bug 2942: branches that stayed up saw the step, and told nobody

**How it showed.** It is what [1608](1608-a-fast-fleet-is-mended-while-off.md) left. The fleet's clocks were put right while one branch and all coordinators were off, and that branch's windows stayed shifted and exact.

**Found by** a model that checked which limits have a witness.

**Fix.** A branch tells its boot and uptime with the hello, and every ten minutes. The coordinator saves when each booted. After its own boot, those moments seem to have moved by the step that it missed, and it adds that to its sum.
The branch that was off may be back first. So requests say that the sum is open until the vote ends, and the branch keeps its earlier sum until then.

| Whose word | Result |
| --- | --- |
| Most of the roster | Not built. It fails where most shops are off at night. |
| Most of those that have answered | Not built. The first to connect would decide. |
| Two or more, and most of those that are not known to have booted | Chosen. A vote that waits for branches that are gone ends after a week. |

**Cost.** `clock.json` has about 50 bytes for each branch, and is written when one boots. While a vote is open, a step that a newly booted branch sees for itself may widen its doubts twice.

**What is left.** Too few branches stayed up, or have answered so far. `fleet.TestAStepThatTooFewBranchesSawIsTheTwinOfTheirWrongUptimes` shows the same record after no step.

**Tests.** `e2e.TestBranchesThatStayedUpTellOfAStepThatAllOthersMissed` and `fleet.TestAStepWhileOffNeedsMostOfTheBranchesThatMayHaveStayedUp`.
