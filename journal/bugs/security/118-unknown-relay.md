# Bug 118: an unknown relay passes for a local program (open, in part)

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it shows.** Whoever can reach a relay on a node's machine has a local program's rights at a node without tokens, if the relay adds no header and the node knows neither its user nor its process.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** A local program needs no token on loopback.

**What is mended.**

- `treetop join` gives a new packaged branch tokens, for its shippers and for root. The guide's coordinators have always had them. In a fleet that is set up by the guide, no relay therefore has any right.
- Without tokens, `admin` is only for root and the node's own user, who can read the data folder anyway. No relay under another user gives a backup, whether or not the node can see it.
- The node knows `sshd`, `socat` and other tunnels by name, as it does [the caches](../shipper/044-visitor-through-a-cache.md). Real `ssh -L`, `socat` and `systemd-socket-proxyd` got a backup before, and now get 403.
- `treetop doctor` warns of a node without tokens.

**Tried.** We had the node refuse every process that also listens on a TCP port, as most relays do. With real processes, a small relay that had fetched a backup then got 403.
But so did a server that sent its own counts and read `/metrics`, as a producer or Prometheus does, and a producer may drop a batch that gets 403.
A relay that dials out to its visitors, as a reverse tunnel does, still got the backup, so keeping the rule for `admin` alone would not close that either. Under the units the node cannot see another user's sockets at all. It was not kept.

**Why the rest cannot be.** Take one server that listens for visitors and calls the node. In one run it sends its own counts. In the other it copies the same bytes from a visitor.
The user, the process, its sockets and the request are the same in both. To refuse it breaks the promise that loopback needs no token, and to serve it is this bug. Give the node `--tokens`.

**Test.** `TestAStrangerGetsNoRightThroughAnUnknownRelay` is expected to fail. For what is mended: `TestABranchThatJoinsByTheGuideGivesARelayNoRight`, `TestAnotherUserHasEveryRightButAdmin` and `TestAKnownTunnelGetsNoRight`.

**Cost.** A producer of your own needs a token at a new packaged branch. Branches that are already installed get tokens only by hand, since an upgrade must not shut out their producers.
Other users need `sudo` or a token for a backup. Reaching a node by `ssh -L`, or calling it with `socat`, needs tokens. So does a program that hides its sockets, if it runs as the node's user while that user is logged in by SSH.

The twelfth check saw the other side of this: a node without tokens that is out of files cannot look its caller up, and gives 503. That fails closed, and has no marked test.

**Tests that are gone.** `TestAdminIsNotGivenThroughARelay` has replaced `TestAStrangerGetsNoRightThroughAnUnknownRelay`. Commit `658e9bfe` took out `TestAKnownTunnelGetsNoRight` and `TestAnotherUserHasEveryRightButAdmin`.
