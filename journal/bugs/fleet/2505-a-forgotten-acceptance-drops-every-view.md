# Bug 2505: a forgotten acceptance takes every missing branch's bounds

**How it showed.** `TestFleetKeepsItsPromises` broke `stays-bounded` in one of 36 runs, with seed 356587803. etcd had lost its store, one branch's loss was accepted, and a coordinator was killed. Another branch, which was behind, then had no bounds.

**Found by** a model repeating that test.

**Cause.** A coordinator whose marks are older than `accepted.json` drops all its saved views at a start, though only the named branches' reports are in doubt.

**Fix.** `accepted.json` counts the starts at which each branch's mark had gone back. That count is the high part of the generation that the branch's reports carry, so one more start voids its saved reports and no others.

**Not chosen.** The file's generation as a floor fails on a later loss: the mark uses its generations again, so that acceptance would not pass the floor, and would void nothing. An offset of just the difference fails too, since a report's generation can be above the floor.
To raise the mark itself would spread one coordinator's doubt through etcd.

**Test.** `e2e.TestAForgottenAcceptanceLeavesTheOtherBranchesBounded` and `TestReportsStayVoidAndNewOnesHoldAfterAForgottenAcceptance`.

**Cost.** If the file is damaged, or cannot be written, all saved views still go.
