# 400. A followed log ends with Squid's daemon

**Problem.** Squid kills its log daemon at each reload, and the lines on their way are lost ([352](352-moving-to-the-spool.md)). With the daemon paused, a reload lost 50 of 50 requests, and the answer stayed exact.

| Option | Verdict |
| --- | --- |
| Call it the third limit | The twin holds for the file's bytes. But `daemon:` is Squid's default, and the machine can show the reload. |
| Refuse such a log, or make it a standing gap | Every upgraded Squid shop stops counting or is never exact, though nothing was lost. |
| A gap when a writer closes the live file | It misses a reload while the shipper is stopped, and one after a renaming, which looks like a rotation. |
| Follow `cache.log` too | A second rotated log, which can be off. |
| **A gap when the set of daemons changes** | Chosen. The outbox keeps each one's pid, start and boot. A rotation or a restart of the shipper changes none of those. |

Only the chosen one was built. `TestTheEndOfSquidsLogDaemonIsAGap` has four histories, and all four were exact before it.

A start is a gap too, since a daemon may have come and gone unseen before it. A move writes down the daemons that it let finish, and those must be the ones that the follower last saw.

The packaged shipper saw no other user's processes. `follow.conf` now lifts that for Squid alone, and the move deletes that file.
Elsewhere, if the settings name a daemon, none is visible and the log grows, each reading is a gap.

**What is left** is a shipper that sees neither processes nor settings, and reloads before its first check. `TestLinesThatSquidsDaemonDropsLeaveTheBytesOfAQuietReload` is their twin.
