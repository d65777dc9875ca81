# 502. Series that name the shop

## The problem

An alert read "1 branches have a shipper that has stopped". `sources` in a standing question was accepted and dropped, a new question needed a restart, and signed URLs went into labels.

## Decisions

| Question | Chosen | Lost |
| --- | --- | --- |
| Where do a branch's figures come from? | A standing question about traffic, so the links carry them only if the operator asks | Counters in every heartbeat: bytes on the slowest links for ever, and no snapshot |
| Counters or gauges? | Gauges for each second of a window | `_total`: a retention or a lost disk makes a sum fall without a reset, and `rate` would then show a spike |
| Which page? | `/metrics/branches`, which needs the right to ask | `/metrics`, which would grow by about 20,000 series |
| How do alerts name branches? | The same alerts, with an annotation that queries the first 20 names | An alert for each branch: an outage would make 2,400, and they would never fire where the new page is not scraped |
| How do questions change? | The file is read each second, and takes effect when two readings agree | SIGHUP, which also reloads the roster. An API, which needs the questions in the fleet's store |
| Tokens in labels | Each value of over 8 bytes becomes a keyed hash | Cutting the query, which makes series collide. A list of names, which fails open. Hashing all of it, which hides `?id=7` |

A hash is itself over 8 bytes, so a visitor who asks for a masked URL cannot make two series alike and fail the scrape. In a path, only what follows `=` and a JSON Web Token are noticed.
`ship --drop-param` and `--keep-param` keep tokens out of the keys themselves. They are flags of each shipper, as `--drop-query` is. One setting for the fleet would have to reach shippers through their branches, and is not built.

The dashboard's queries and the alerts' names run against a real Prometheus in `TestPrometheusNamesTheShop`. Grafana itself was not run.
