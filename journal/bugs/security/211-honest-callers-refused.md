# Bug 211: a node without tokens refused honest local programs

**How it showed.** A node that was out of files gave a new caller 403, which clients take as final. And a shipper that had run for a while got 403 if the node's user also had a proxy that hid its sockets.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** A check that could not be made counted as one that had failed. And the search for a socket's holder passes over the processes that have the node's own name, as a shipper does, so it blamed the proxy.

**Fix.** The first gets 503 with `Retry-After`, and still no right. Before the node blames a hidden proxy, it searches its namesakes too.

**Test.** `TestACallerThatCannotBeCheckedIsToldToTryAgain` and `TestAHiddenTunnelDoesNotShutOutItsUsersOtherPrograms`.

**Cost.** A second search, when the first has found no holder and there is such a proxy.

**Tests that are gone.** Commit `658e9bfe` took out `TestAHiddenTunnelDoesNotShutOutItsUsersOtherPrograms`.
