# Testing layouts and waits

A model that wrote none of [2680](../decisions/shipper/2680-a-layout-is-declared-or-recognised.md) tested it from outside. It found bugs 2821 to 2826, and mended all but the last.

| Tried | Result |
| --- | --- |
| nginx, Apache, Varnish, Squid, Caddy and Traefik, each with 600 requests of which 350 had an odd header, through `ship` and `import` | True counts, but for Caddy, Traefik and a Squid format with a host at its end. |
| HAProxy's common format | It waits. The flag that is printed takes the frontend's name for the host, and the other one is right. |
| About 100 forms written by hand, some as Envoy, Fluent Bit, Vector, Docker and CRI write them | Bug 2824. Those five programs were not run. |
| 10,000 real lines in the combined format | They never wait. Four times as many showed bug 2821. |
| 25 kills and 4 rotations during a wait, and 8 kills after it, with the printed flag as an argument and as a variable | Exact, with 75,005 lines. |
| A limit on the size of files; an outbox that is smaller than the wait | Exact after the flag. A disk that is really full was not tried. |
| `waiting.log` with a flipped bit, or deleted | Never exact and false, but for bug 2825. |
| `treetop doctor` | It printed an escaped newline at the end of the flag, which is mended. |

These still count with no mark, since a harmless field can have the same bytes: a host in capitals, or an address with a port, with no label; a host where Compose or syslog puts its tag; a short host under an unknown label; `args=` beside a request that lacks it; a machine's or a client's name under `host`, with no sign of a collector. `TestLayoutsThatHaveHarmlessTwins` shows five other pairs. These have no such test.

Of the replaced tests, the rows about Varnish's side and a host by address had been lost without cause, and are restored. The old tests also let 300 forwarded names pass with no wait. They now wait for one ordinary line (bug 2822).

Seconds for three alternating runs, on a busy machine:

| | `e805e1da` | Now |
| --- | --- | --- |
| `ship --once`, 100 lines | 0.19–0.33 | 0.25–0.40 |
| `import`, 100 lines | 0.08–0.09 | 0.10–0.11 |
| `ship --once`, 500,000 lines | 2.7–3.0 | 3.3–3.9 |
| `import`, 500,000 lines | 2.4–3.3 | 6.3–7.2 |
