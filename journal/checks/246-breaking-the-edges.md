# Breaking the edges: logs, listeners, etcd and the console

We read what [235](235-breaking-the-mend-of-losses.md) had left: the console's scripts, the limits on HTTP connections, the etcd store, the store's key files and columns, and the commands.
Each defect below had a failing test before it was mended. No answer was wrong for the snapshots that it named, and no batch or log line was lost.

## Found

| What happened | Why | Now |
| --- | --- | --- |
| **A stranger could stop every TLS handshake at a node.** One connection and 4 s were enough for a real branch, which then did not answer `/healthz`. | It sent `OPTIONS *` and read no reply. The standard server answers that without a handler, so the connection still counted as shaking hands. It took a handshake's core while its reply was stuck, for up to a minute. | The server's own change of state ends the handshake, whatever the request. |
| **A move from one coordinator to etcd dropped the branches that had been added over HTTP.** Answers were then exact without them. | The stored roster was brought along, and then replaced by the `--roster` file, since etcd had been empty. | The file is applied as at any other start. |
| **The same move lost all revocations and marks**, if the new coordinator started first | Only an empty etcd was filled from `fleet.db`. | `fleet.db` records whether the last start was alone. The move is saved before that changes. |
| **An exact hit ratio of 0%, where it was 100%** | In JSON or with a pattern, every unknown status was a miss: `true`, `RefreshHit`, `cache hit`. | A status that is not understood counts as none, so answers say that it was not counted. |
| The same, from nginx with `$upstream_response_time` after the status | A hit's line ends in `HIT -`, and the dash passed for the status. [125](../decisions/shipper/125-what-a-client-can-write.md) relied on other lines to mark the counters, but a window may have only hits. | A dash does not hide a bare status before it. |
| Tables gave "at most 80" for a counter that some branches do not count. The console had "≥ 70" above "any other key ≤ 60". | The bound holds only for what was counted. | They say `unknown`. JSON and CSV keep it, beside `partly_counted`. |
| A coordinator did not restart, once the `since` of a standing question was older than the retention | The file was checked against the clock. | `since` and `until` are checked at each asking, like `where`. |

| For the move to etcd | Why not |
| --- | --- |
| Merge `fleet.db` in at every start | A mark from before an accepted loss binds again once that acceptance is forgotten. |
| Empty `fleet.db` after the move | It destroys the only other copy of the revocations. |
| **Record how the coordinator last ran** | Chosen. A folder of the last release has no such record, so upgrade first and move afterwards. |

## What held

A program sent batches to eight real branches, and asked through the Go client with random `also`, `depth`, filters, `last`, widened windows, `where`, `max_age` and `sources`,
and for histories and standing answers. It compared rows, bounds, `certain`, ratios, `answered`, `sources`, `partly_counted`, `counted_since` and each window's edges with its own record.
One branch sent only `requests` for a third of the time. The program is not kept, since `lab check` does the same job.

| Run | Answers, and the exact ones | Points of histories | Wrong |
| --- | --- | --- | --- |
| 200 s with an hour of 24 s. Two branches were paused and one was killed. | 7,308 and 4,470 | 10,093 | 0 |
| 330 s with an hour of 2 s, a retention of 96 s, and two coordinators on etcd. Nodes were killed and restarted 33 times, and one branch forgot 50,719 keys. | 5,371 and 4,962 | 6,126 | 0 |

In Chromium, on logs with no cache status, the overview, the ranking, a key's drawer and its history all showed misses, saved bytes and ratios as unknown.
Reading found no fault in the key files, the packed columns, the etcd store's writes and watches, or the four mends of 235.

## Left

- A format that has no status, and ends in a bare field that may be a dash, still has those lines taken for misses. The guide now says so.
- A share is of what was counted. So a region shows `unknown` beside 0.00%, and one that has never been fed shows 0. Only the note above the table says why.
- In an incomplete answer about one key, a region's sum has no `≥`, though some of its branches may be missing.
- Beyond 48 hours, `last` and `widen` go to midnights UTC, and not to the nearest whole hour. The guide says so.
- The standing questions' page for Prometheus was read and not scraped. The store's trees, tallies and checkpoints, the shipper's handling of files, and the doctor were not read again.
