# Bug 298: a reload undid an edit that came after it

**How it showed.** A script sent SIGHUP, and 50 ms later added a branch over HTTP. That was confirmed, and then the roster file removed it.

**Found by** the tester of the fix of [bug 293](293-a-closed-terminal.md), which caused it.

**Cause.** That fix has a reload wait a quarter of a second, in case SIGTERM follows.

**Fix.** If the roster changes during the wait, the reload does only what a start would. An edit that is under way just as the wait ends can still come first, as one that is sent together with the signal always could.

A second tester found that a signal which waited behind another reload still noted the version too late. Each is now noted as it comes.

**Test.** `TestAReloadIsForcedOnlyIfNothingFollowsItsSignal` in `cmd/treetop`.

**Cost.** Such a reload applies nothing, and says so. Send the signal again.
