# Bug 1009: a named wait was too short

**How it showed.** In the cases `named-wait-too-short` and `named-wait-in-background`, a question was asked again with the wait that its answer had named. Its healthy branches were then `late`, and no further wait was named.

**Found by** models testing the clients and the core of a question.

**Cause.** The plan named 1.5 times its estimate. That took keys for 40 bytes before it had seen any, and knew nothing of the background, where a long transfer takes three times as long.

**Fix.** The estimate is corrected by the keys of the answer's rows, and gets the factor of six that the scheduler's own estimates have. An answer whose time ends while pages are still coming names a new wait.

**Test.** `schedule.TestANamedWaitIsEnoughForLongRandomKeys`.

**Cost.** A named wait is about four times as long. It is used up only if a branch is silent.
