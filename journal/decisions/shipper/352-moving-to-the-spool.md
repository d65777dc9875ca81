# 352. Moving a shipper to the spool

**Problem.** Once a cache has a spool, each request is in two logs. A shipper that changes from one to the other needs a cut that both agree on.

Times cannot give one, since the old formats have whole seconds. Restarting the cache would, and empties Varnish. So the old log is renamed just before the reload that brings in the spool:
old workers write only to the renamed file. Varnish has no such reload, so its logger starts after the id in that file's last line.

`TestAMoveCountsEachRequestOnce` does this on each cache at 3,000 requests a second, in one go and cut short at three places.

**What failed.** One move of Squid's lost 15 requests, with an exact answer. The first guess was that Squid logs nothing while it reloads. That was wrong: a `stdio:` log lost none in 45 reloads.
With both kinds side by side, 37 reloads lost none of 13,483 lines from `stdio:`, and 3 from `daemon:`, which is the default. Squid sends its log daemon the last lines, and kills it at once.

| Option | Verdict |
| --- | --- |
| Report a gap at each move of Squid's | Honest, but then no such move is exact. It is the fallback. |
| Pause Squid until the daemon has caught up | Squid has lines of its own buffered, which it sends only as it closes. |
| **Trace the daemon through the reload, and drop the signal** | Chosen. It then reads to the end and exits. If the command dies, the kernel lets the daemon go. |

A move that is killed between the renaming and the reload, and whose cache then reopens its log, is a gap. Nothing shows whether that was a reload or only a rotation.
