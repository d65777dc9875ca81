# The stock logs of Caddy, HAProxy, Traffic Server and Envoy

Users of these four asked for the same first five minutes as those of nginx. Debian 12's Caddy 2.6.2, HAProxy 2.6.12 and Traffic Server 9.2.5 each got the same 20 requests: hits, misses, revalidations, a range, a slow reply, odd bytes, a long URL and bad requests.
Neither Debian nor conda-forge has Envoy, so its reader follows the default format in Envoy's manual, and has never met the program.

| Log | Before | What the real lines showed | Now |
| --- | --- | --- | --- |
| Caddy, JSON | Read | It has no cache status unless a module sets a header | Unchanged |
| Caddy, console | Read as JSON behind a prefix | The logger is outside the JSON, so nothing told an error's message from its request's line. The time is in UTC, with no zone | Only the access logger counts, in UTC |
| HAProxy | Refused | The time is the start. `<CACHE>` is a hit. Escapes are `#22`. A line is cut at 1,024 bytes. `logasap` writes `+` before sizes | A reader of its own |
| Traffic Server | Read as Squid's | The time is the start, where Squid's is the end. The stock file is binary, and its URL is the remapped one | Dated by its end. The binary form gets a message. `deploy/caches/trafficserver.yaml` logs the client's URL |
| Envoy | Not in the tests | | A reader of its own |

## Options

| Question | Option | Result |
| --- | --- | --- |
| How to read HAProxy and Envoy | A `--log-format` among the stock ones | It cannot turn a server's name or a flag into a cache status, or add a duration to a start. Not built. |
| | **A small reader for each** | Chosen. Any other line leaves it at a check of its first bytes. |
| HAProxy's host | Take a captured header that looks like one | A guess: the line does not name its captures. |
| | **Call them `capture1` and so on, and wait for `--fields`** | Chosen. It reuses the advice for labelled fields, and gives the agent and the type too. |
| HAProxy logs a whole URL for HTTP/2, and a path for HTTP/1 | Keep both | One object has two keys in an exact answer. |
| | **Drop the host, unless `--host` or a capture gives the other lines one** | Chosen. |
| HAProxy's `tcplog` lines | No traffic | A frontend for HTTP can write them too, and its requests would vanish. So they are a gap. |
| Telling Traffic Server from Squid | Only by `--format` | A long download would count in the window of its start by default. |
| | **Also by the routes `DIRECT` and `NONE`** | Chosen. Squid 3.1 and older wrote those too, and need `--format squid`. |
| Envoy's line with more quoted fields | Take the last two for the host and the upstream | Envoy escapes nothing, so an added field and a visitor's quotation marks look alike. Such a line is doubted. |

One wrong guess: the first reader of Caddy's console took any third field for a logger, and so dropped another program's lines. An old test of layouts caught it. It now needs one of Caddy's own names there.

Not built: a reader of Traffic Server's binary form, which `traffic_logcat` already is, and Istio's format, whose lines wait for `--log-format`.
