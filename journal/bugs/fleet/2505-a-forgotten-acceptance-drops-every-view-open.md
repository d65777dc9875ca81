# Bug 2505: a forgotten acceptance takes every missing branch's bounds (open)

**How it showed.** `TestFleetKeepsItsPromises` broke `stays-bounded` in one of 36 runs, with seed 356587803. etcd had lost its store, one branch's loss was accepted, and a coordinator was killed. Another branch, which was behind, then had no bounds.

**Found by** a model repeating that test.

**Cause.** A coordinator whose marks are older than `accepted.json` drops all its saved views at a start, though only the named branches' reports are in doubt.

**Fix.** None was built. The file's generations could be a floor for those branches alone. That changes which reports a proof may use, and there was no time to have it tested.
The judge has no waiver for this, so its run can fail so again.

**Test.** `e2e.TestAForgottenAcceptanceLeavesTheOtherBranchesBounded`, which is marked.
