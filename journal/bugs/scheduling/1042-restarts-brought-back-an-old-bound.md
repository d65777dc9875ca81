# Bug 1042: restarts brought back an old bound

**How it showed.** After clean restarts of a coordinator and, twice, of a branch, that branch went down. The answer named a snapshot from two processes ago, and called a row certain that an exact answer had already displaced.

**Found by** a model checking records against the promises.

**Cause.** A report of a middle process cannot be compared with what was forgotten of the first, and was refused. The record then composed a bound at an older snapshot still.

**Fix.** A report that is refused counts as forgotten too.

**Test.** `plan.TestNoBoundIsComposedBeforeAReportThatWasRefused`.

**Cost, and what is left.** The bound is then at the head, and may be looser.
