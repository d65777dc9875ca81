# Bug 1361: `accept-loss --gaps` said nothing of a branch that was down

**How it showed.** After a coordinator's restart, the command did not name a branch that was down with a gap.

**Found by** a model testing the operator's tools.

**Cause.** A coordinator knows of gaps only from a branch's replies, and the command took no known gap for none.

**Fix.** It names every chosen branch that is down. It still fails only for one with a known gap, since some are down on any day.

**Test.** `TestAcceptLossOfManyBranches`.

That test also showed that the client failed with EOF if a server refused its `HEAD /healthz`, as a proxy may. It now expects no body after a `HEAD`.
