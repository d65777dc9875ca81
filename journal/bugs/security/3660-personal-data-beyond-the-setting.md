# Bug 3660: clients and agents were kept beyond the fleet's setting

**How it showed.** By reading each place that an address passes through, against P351. No count was wrong.

| Where | Cause | Fix |
| --- | --- | --- |
| Every spool, with `personal` off | The three formats always had the fields. Varnish's gained them by the package's upgrade alone. A spool keeps its last megabyte after shipping, which at a quiet shop is days. | A cache writes them only if `SPOOL.personal` is there, which `spool setup --personal` makes. |
| A new or restored branch | Until it heard the settings, it stored what a producer sent. | Such a batch gets 503 until then. To drop those counts would lose them in a replay. |
| The coordinator | A view lasts while anyone asks for it. So it showed the clients of a branch that was away, or an answer under `max_age`, without end. | It forgets personal reports and answers after 65 minutes. |
| `FETCHING_NOW`, with `personal` off | Any socket whose port had no listener passed for a fetch. Under TPROXY those are the clients'. | The socket's own port must also be the higher. |

**Not chosen: the fleet's setting decides what spools have.** That would spare a command at each shop. But Squid's format changes only at a reload, which takes root, and headquarters has no such hold on a shop.

**Cost.** Counting clients from spools takes one command at each shop. A sample misses a fetch from a server whose port is above the cache's own.

**Tried without a finding.** About 1,700 answers about statuses and agents were held against the sender's own sums, with windows, filters, depths, kills, floods and a retention of 20 s. So were a folder of e805e1da, an added counter, and replays after a lost disk, before and after the outbox had deleted its clients.
After a million invented agents the true first, with 2,000 requests, is still listed first, but its upper bound is 919,504: a remainder bounds each key by its whole sum.
