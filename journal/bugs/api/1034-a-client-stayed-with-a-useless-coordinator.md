# Bug 1034: a client stayed with a useless coordinator

**How it showed.** `no-failover-when-late`: exit code 3 beside a healthy second coordinator. `stalled-reply-hangs-client`: no end. `stale-roster-believed`: a new region was refused, or left out with exit code 0.

**Found by** a model testing the clients.

**Cause.** Only `unreachable` counted as a flaw. Probes take other connections than the reply. And a 400, or the list of branches, rested on a roster that nobody had confirmed.

**Fix.** `late` counts too. A reply that stands still for 30 s is given up. A `where` is refused for good only by a confirmed roster, and the list of branches has `unverified`.

**Test.** `client.TestAnAnswerWithOnlyLateBranchesIsWorthAskingElsewhere`, `TestOnlyAReplyThatStandsStillIsGivenUp`; `e2e.TestAnUnverifiedRosterRefusesNoQuestionForGood`.

**Cost, and what is left.** While etcd is down, a misspelt value gets 503. A proxy that swallows one request before any reply, and passes on the probes, still holds a client that has no deadline.
