# 301: One command after a lost store

**The problem.** With no merge, an etcd that is wiped stays empty. The newest state is in some coordinator's copy, which need not be the one that the operator asks.

**Options.**

| Design | Against |
| --- | --- |
| Fill an empty or older etcd by itself | It cannot tell a lost etcd from a second one (bug 375), nor know that its copy is the newest. |
| `accept-roster` takes the copy of the coordinator that is asked | The operator must find the newest, and a mistake loses changes. |
| The command asks every coordinator | It needs all their addresses, which a load balancer hides. |
| Each coordinator whose copy etcd lacks puts it there as an offer | Chosen. The command waits 4 s for offers, since etcd's client takes up to 2 s to connect again. |

A coordinator that was down comes back with changes that were written off. To veto again would stop the fleet for a restart.
So it adds its revocations and joins, which can only shut machines out, and saves its roster as a file.

`--dry-run` is off by default, since a terminal is asked anyway and a script means what it says.

**What failed.** A recovery first recorded how many changes of each history it had kept. A store that had gone back and then taken three changes thereby covered a lost change with the same number.
It now keeps the ids themselves, and writes off by number only what was shown and lost.

**Not done.** The plan had a recovery drop the saved views. A report now stands only while its sender is not revoked, and a machine whose revocation was written off is admitted anyway, so that would only cost bounds.

In 40 simulated runs in which etcd and folders were emptied or put back, 103 recoveries were needed, and 3 wrote anything off.
