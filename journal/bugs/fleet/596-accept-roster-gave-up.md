# Bug 596: `accept-roster` gave up during the wait for witnesses

**How it showed.** A coordinator on an old folder held the request for its 25 s. The command failed after 15 s, and had to be run again.

**Found by** the tester of the operator's tools.

**Cause.** It had the client's usual patience. The fix of bug 565 had lengthened that only for `invite`, `revoke` and `roster`.

**Fix.** It waits for a minute, as they do.

**Test.** `TestChangesOutlastAWaitForWitnesses` in `cmd/treetop`.

**Cost.** With a first `--server` that hangs, the command takes a minute to move on.
