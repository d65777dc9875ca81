# Bug 2002: a command waited for a hung coordinator

**How it showed.** With the first of two coordinators paused, `roster` and `settings` took a minute to reach the second, and `accept-loss` ten. A question takes 2 s.

**Found by** a model testing the operator's tools.

**Cause.** A command gave each server its whole patience, even before anything had been sent.

**Fix.** With several servers, a command begins at the first that answers a probe within 2 s. The others keep their turn after it, so one that is only far away is still used.

**Test.** `client.TestAnAdministratorsCallPassesOverAServerThatHangs`.

**Cost, and what is left.** One more small request for each call. If a coordinator dies after a change has been sent, the client still waits up to 51 s.
Behind a relay it cannot tell a dead server from one that will [make the change later](1551-a-woken-coordinator-repeated-a-command.md), and a change may rightly wait 31 s for a start.
