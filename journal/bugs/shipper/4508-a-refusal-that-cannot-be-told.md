# Bug 4508: a refusal that the branch could not be told of left no mark

**Found by** a model fixing the shipper's refusals.

**How it showed.** A new shipper's token was refused, or a run with `--once` was refused while its branch was down. The shipper failed, but answers were exact without its log.

**Cause.** `reportRefusal` needed a token that the branch takes, and with `--once` tried only once.

**Fix.** A run with `--once` now waits until the branch has heard, as any other does. A shipper whose token is refused reports on the branch's Unix socket, where the kernel names the caller. That route can only make a feed wait. It serves root, the branch's user, and the group `treetop-spool`, which the package's shippers have and which can write to the spools already.

| Other option | Why not |
| --- | --- |
| A mark for any bad token | A stranger could make answers incomplete. |
| The user at the other end of the TCP connection | Relays such as `sshd` and Docker's run as root. |
| A file that the branch reads | Only the package has a folder that both know, and a forgotten file would mark a later branch. |

**Tests.** `TestAShipperWhoseTokenIsRefusedLeavesAMark`, `TestARunWithOnceThatIsRefusedWhileItsBranchIsDownLeavesAMark` and `TestATrustedRouteServesNoStranger`. The second demanded an exit while the branch was down; it now demands the same exit and mark once the branch is back. On real processes, a user without the group left no mark, one with it did, and the right token then made answers exact with no other step.

**Cost.** A branch with tokens has a Unix socket too. A refused `--once` does not end while its branch is down.

**What cannot be noticed.** A new shipper with a wrong token, on another machine or as another user, sends the same bytes as a stranger. Like one that cannot reach the branch at all, it has never run.
