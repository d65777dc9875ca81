# Bug 1034: a client stayed with a useless coordinator

**How it showed.** `no-failover-when-late`: exit code 3 beside a healthy second coordinator. `stalled-reply-hangs-client`: no end. `stale-roster-believed`: a new region was refused, or left out with exit code 0.

**Found by** a model testing the clients.

**Cause.** Only `unreachable` counted as a flaw. Probes take other connections than the reply. And a 400, or the list of branches, rested on a roster that nobody had confirmed.

**Fix.** `late` counts too. A reply that stands still for 30 s is given up. A refusal by an unconfirmed roster has `unverified`, as has the list of branches, and the client then asks the next.

**Test.** `client.TestAnAnswerWithOnlyLateBranchesIsWorthAskingElsewhere`, `TestOnlyAReplyThatStandsStillIsGivenUp`; `e2e.TestAnUnverifiedRosterRefusesNoQuestionForGood`.

**Cost, and what is left.** We first gave 503 there, which the outside checker rightly called a failure of a healthy coordinator. A swallowed request is bug 1850.
