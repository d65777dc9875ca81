# Decision 4410: what a line cannot show

**The problem.** A fourth batch of misread logs (bugs 4400 to 4404) had one cause: only a line's key and status were never guessed. Some lines cannot show the truth by themselves, and stock logs must still count exactly with no flag.

## Caddy's wall clock

It is in UTC, or local with `time_local`, and the lines are alike.

| Option | Why not |
| --- | --- |
| Always UTC | It is hours off with `time_local`, unmarked. |
| Always both moments | Each window of a stock console log outside UTC is incomplete. |
| **Evidence, and both moments until there is some** | Chosen. |

Evidence is a runtime's or syslog's time, a reply's `Date` with no `Age`, a reading that lies in the future, or else a line that has just been written. It is saved with the layout. With the real Caddy in Berlin and New York, all 12 mixes of format, `time_local` and handler were exact in the last hour. The cost is that old lines with no `Date`, as of a file server, leave the windows at their edges incomplete outside UTC. `TZ=UTC` settles that.

## A wrapper's time

Syslog and container runtimes stamp a line as it is written, so a difference of whole quarter hours is a zone. A collector may read a backlog, where such differences come by chance. Its time decides only against a reading that would lie after it. If it agrees with UTC, both moments stay.

## Caddy's status 0

Our first rule was that 0 is 200. The real Caddy 2.6.2 showed four meanings:

| What happened | Duration | Counts as |
| --- | --- | --- |
| No handler answered | 13 µs | an empty 200 |
| `abort` | 0 | nothing |
| A WebSocket, with `Upgrade` in the reply | any | 101, so nothing |
| The client left while the proxy waited | 1 s | nothing |

Only the duration parts the first from the last. Under 10 ms is a reply, over 100 ms a client that left, and between them the line is partly counted. An empty reply that stalls for over 100 ms is still missed. To mark every such line would mark each log in which a visitor ever pressed Stop.

## A named field that a line lacks

To vote on it as on other doubts would stop a log that leaves out empty fields. So lines wait only until one has had the field, and a bit of the layout remembers that. A typo in a flag that is added later is therefore marked, and does not wait.

## Imports of the last release

Seven logs were imported by b2086de3, and again by this build. Those with the same counts gave the same batches. Those that are now read differently were refused, with no count changed. The refusal now names that cause.

## Cost

Microseconds a line with the other spaces counted, as the least, the median and the most of 15 alternating runs on a busy machine.

| Format | Before | After |
| --- | --- | --- |
| combined | 3.6, 4.7, 6.3 | 3.9, 5.4, 6.8 |
| JSON | 3.2, 4.1, 4.8 | 3.1, 4.1, 4.6 |
| Squid | 2.5, 3.3, 3.9 | 2.8, 3.4, 4.2 |
| Traffic Server | 2.8, 3.7, 4.4 | 3.3, 3.7, 4.2 |
| HAProxy | 3.4, 4.7, 6.9 | 2.8, 4.6, 5.5 |
| HAProxy behind rsyslog | 6.5, 8.5, 9.5 | 9.4, 10.5, 12.7 |
| Caddy's console | 11.7, 15.4, 17.6 | 13.2, 16.0, 21.6 |
| `--pattern` | 2.3, 2.4, 2.7 | 2.0, 2.6, 3.4 |

HAProxy behind rsyslog pays for reading the prefix's time.
