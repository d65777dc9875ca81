# Bug 1551: a woken coordinator repeated a command

**How it showed.** A coordinator's machine froze as `treetop roster --remove` arrived. The command succeeded at another, and a branch was then added. The first woke, and applied the old file again, which took that branch out. A late `invite` withdrew the invitation that had been printed.

**Found by** a model testing the operator's tools.

**Cause.** The client offers a change to one server after another. Only a closed connection told a server that its caller had gone, and that may arrive late.

**Fix.** Each change has the header `Treetop-Deadline`, which becomes the deadline of every administrator's handler. The client first reads the server's own time, so its own clock may be wrong.
A model testing that mend had a relay drop the call early, while its deadline still ran. So the client tries no other server until a call that went unanswered has expired.
`If-Match` would have mended only the roster, and `Expect: 100-continue` nothing behind a proxy.

**Test.** `TestAChangeIsNotMadeAfterItsCallerHasGivenUp` and `TestAChangeIsOfferedElsewhereOnlyOnceItsFirstCopyHasExpired`.

**Cost, and what is left.** A change takes one more request, and up to a minute if its coordinator dies during it. A machine whose clock stood still with it can still act late, but only if it froze between those two requests.
