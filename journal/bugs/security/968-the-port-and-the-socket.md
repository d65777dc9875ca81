# Bug 968: a relay could change the roster, and any user could use the socket

**How it showed.** In `relay-changes-roster`, a stranger replaced the roster through a relay of the coordinator's own user. In `socket-serves-any-user`, `www-data` sent a batch to a branch's Unix socket.

**Found by** models testing the known bugs and headquarters.

**Cause.** The port made an exception for scripts ([118](118-unknown-relay.md)). The socket checked its caller only for `admin`.

**Fix.** One check: the socket serves root and the node's user, and the port never gives `admin` without a token.

**Test.** `httpapi.TestRightsWithoutTokens`, which had asserted both faults. Three tests of memory and load made such calls on the port, and now show a token for each caller.

**Cost, and what is left.** Scripts that use `curl` must change, as the changelog says.
