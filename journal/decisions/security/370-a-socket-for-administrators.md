# A socket for administrators

**Problem.** A node without tokens told relays from local programs by searching /proc for 40 known process names. A relay of any other name, run by root or
the node's user, gave its visitors a backup (bug 118). Under the units the search saw nothing anyway. A stress test also blamed it for 9.4 s to serve 500 new connections, against 1.2 s with tokens.

| Option | Why not, or why |
| --- | --- |
| A token that the node writes in its data folder | A command has only the node's URL. A token that is sent to a port also goes to whoever holds that port. |
| A socket file | The same search for its path. The units have a private /tmp, and a killed node leaves the file behind. |
| An abstract socket named after the port | Another user can take the name first. Through a tunnel, the command would reach a local node of the same port. |
| **An abstract socket with a random name, given in the 403** | Chosen. It needs no setting, and the kernel names the caller's user. Only Linux has it. |

Only the last was built.

**What stays open.** The public interface says that loopback needs no token, and outside programs change the roster, accept losses and revoke with plain HTTP.
Their bytes are those of a relay run by the same user, so no design serves the one and refuses the other. Those routes stay on a coordinator's port, but for its own user alone,
and no longer for root. Under the package that user runs nothing else. We also give up refusing `socat` or `sshd` by name, so a tunnel can now ask and count.

**Cost.** Three alternating runs of `bae4d86b` and the new build, on 32 cores under a load of about 60. The new build has other changes too.

| Median, in ms | Before | After |
| --- | --- | --- |
| A new connection from a program that has called before | 0.7, 1.1, 1.7 | 0.8, 1.2, 1.0 |
| `treetop backup` of 50,000 keys (one call) | 44, 36, 59 | 63, 56, 88 |

We expected connections to be faster, and they were not: the search remembered its last callers. We did not repeat the crowd of 500.

**What failed.** The socket first had TLS when the port did, but the client's second attempt lacked its authorities, so the socket is always plain.
Each command's first attempt was audited as a `refusal`, and looked like an attack. It is now a `referral`.
