# Bug 104: `/readyz` is 200 at a coordinator that refuses questions

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it shows.** A coordinator is [outdated](../fleet/005-coordinator-with-an-old-disk.md), and its store lacks the newer state too. `/readyz` is 200 with the status `outdated`, while questions get 503. One that cannot reach etcd does give 503.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**What was tried.** With 503 there, a move to etcd that starts a new coordinator first never ended. Only the old coordinator has the roster, and a rolling restart starts that one only when the new one is ready.

Then 503 was tried only for a coordinator without etcd, which no rolling restart waits for. But whatever starts it waits for `/readyz` before anyone mends it.
`lab check` with one coordinator (seed 20011) gave no answer after its 46th in over six minutes, where it otherwise gave 678. `TestAnOutdatedCoordinatorSaysSoUntilTheLossIsAccepted` hung too.

**Why both cannot be kept.** The new coordinator is promised to be ready within 30 s, and to say so only if it can take questions. It cannot take them: a stamp proves that the roster has changed, but not how, so it can neither list the missing branches nor leave out the revoked ones. That would need every shop to hold the whole roster and all revocations. One of the two promises must give way. Little is lost with this one: a coordinator that has the state writes it back within a minute, and if none has, there is no better one to go to.

**Test.** `e2e.TestACoordinatorThatRefusesQuestionsIsNotReady`, marked as expected to fail.

**Meanwhile.** Have a load balancer look for `"ready"` in the body, and alert on `treetop_ledger_up`.
