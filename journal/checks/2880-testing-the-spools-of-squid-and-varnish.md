# Testing the spools of Squid and Varnish

A model that had written none of it ran the package of `946e283a` under systemd, in a container with Squid 5.7 and Varnish 7.1.
Four clients sent about 700 requests a second, and kept their own count. Each step below had 700 to 21,000 requests, or one download. Only requests were compared, and a tunnel's bytes.

| Tried | Result |
| --- | --- |
| Both: an upgrade from `e805e1da` with a backlog, a restart before the set-up, the set-up, reloads, rotations, restarts, a download at a restart, a reboot | Exact. |
| Both: kills and pauses of the cache, keeper, logger and shipper; a keeper away for over 20 s around a restart | Exact. |
| Both: a deleted spool | A gap, and exact after the set-up and `accept-loss`. Squid's gap spoke of nginx, which is mended. |
| Squid: ICP, `ssl_bump bump`, a killed worker, secret settings, a restart on a full disk | Exact. |
| Squid: another `cache_effective_user` | A gap, though the set-up succeeds. It is exact once that user is in the spool's group, which the manual now says. |
| Squid: only an intercepting port | Squid itself refuses to start. |
| Squid: a cookie, a token, a password in the URL, and the longest line | The spool has one byte of each header, and no password. The line had 8,010 bytes. |
| Squid: going back to `e805e1da` | Its set-up fails until the spool's link is deleted, which the changelog now says. |
| Varnish: `Type=forking`, with and without a `PIDFile` | Exact. |

It found bugs [2881](../bugs/shipper/2881-a-wrapper-hid-varnishs-stop.md) to [2886](../bugs/shipper/2886-a-loss-while-squid-stops-is-unseen.md), of which the last is open.

The replaced tests were read against the old ones, and no assertion was restored. None has a read-only mount any more, but the count does not depend on why a line is missing.

Not tried: a step of the clock, a power cut, real interception, Varnish on a full disk, and a spool that has used up its reserve.
