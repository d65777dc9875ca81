# Bug 4355: a refused shipper left no mark

**Found by** two models, following leads and testing the operator's tools.

**How it showed.** Answers were exact without a log whose shipper had been refused while its branch was down, or refused for a new `--name` after `retire-feed`.

**Causes.** The shipper tried once to tell the branch. For a new name it did not try, since the branch was taken to expect the old one.

**Fix.** It lets go of its outbox, logs the refusal, and keeps trying until the branch has heard. A new name is reported under the outbox's own, so that a start under that name ends the wait.

**Not covered.** A run with `--once` still tries once, and fails. A shipper whose token is refused cannot tell the branch anything.

**Test.** `TestARefusedShipperTellsABranchThatWasDown`.

**Cost.** Beside a branch that is down, a refused shipper does not exit.
