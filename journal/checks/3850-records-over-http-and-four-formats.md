# Records over HTTP and four stock formats, as a user breaks them

A check of [3790](../decisions/shipper/3790-stock-logs-of-other-proxies.md) and [3791](../decisions/shipper/3791-records-over-http.md) by someone who wrote neither. Each case ran on a real coordinator, branch and shipper.
The senders were scripts. The real collectors and proxies were not run again.

## What failed

| Promise | Case | Before | After |
| --- | --- | --- | --- |
| A record with its offset counts once | 10 lines read again, with Fluent Bit's usual `date` | **20, exact** | 10, exact |
| Alike lines count | 10 JSON lines of a visitor whose agent is `treetop_offset` | **1, exact** | 10, exact |
| An exact answer is true | A sender loses its place, and reads 480,000 lines again | **960,000, exact** | 480,000 and a gap |
| 0.2.0 does not misread an outbox | It is given that outbox and the log, which has 10 lines | **20, exact** | 10 and a gap |
| A count with a gap is a lower bound | A retry of 10 lines after the outbox, or its sums, were lost | **20** and a gap | 10 and a gap |
| Oversized input gets a quick error | 15 KB of OTLP in gzip; 809 bytes of zstd | 3.0 GB and 3.8 s; 600 MB | 95 MB and 0.1 s; no growth |
| A log that 0.2.0 read is read alike | Squid 3.1's routes | Dated late by its duration, and a cut query passed for a key | As in 0.2.0 |
| A dropped parameter is not stored | A line that waits has `token\u003d…`; a bad line's sample is logged | Both had the value | Neither has |

## The fixes

- **A sum** needs a number under `treetop_offset` at the top of the record. It leaves out the collector's time if the wrapped line has its own.
- **Where sums are gone,** lines up to the last counted time are a gap and do not count, for a day. The same rule serves a takeover, lost sums, and a log that is read again.
  The last is noticed by a third ring, with one sum in 512 of the last 134 million records.
  Doubting every line that is older than the main ring needs no third one. It was not built, since Fluent Bit sends a backlog out of order, and most of a long one would be dropped.
- **0.2.0** ignores the new fields, but knows `yielded`, after which it follows a log from its end with a gap. A receiving outbox sets that, so the format's version stays.
- **OTLP's messages are counted** before they are decoded, up to 1,048,576. A body has one layer of gzip or zstd, with a window of up to 32 MiB.
- **`--format squid` was not forced.** Squid pads a duration to six columns, and Traffic Server does not. A duration that fills them goes by the other lines.

## Under load

Four senders ran at once: two of JSON records in gzip, one of OTLP, and one of plain lines with a key. They shuffled records, sent old ones again, restarted their offsets, gave up on replies, and repeated a fifth of the answered requests.
Meanwhile the shipper was killed nine times and paused three times. Its writes failed three times, by a limit on the size of files. The branch was killed, paused and put back to an old copy three times each.
A run has about 5,800 requests and 500,000 lines. A tenth get a 503, and a seventh no reply. Windows were not compared.

| Runs | Final answer |
| --- | --- |
| 4 | Exact, and equal for each key |
| 1 | **Exact, and short by 362 lines** |
| 2 | **Exact, and short by 269 and by 136.** The senders now noted each new line that had the text, the offset and the second of an earlier one. Those were the missing lines, for each key |
| 2 | Void: both scripts had chosen one port, so one shipper did not start, and the other got both runs' lines |

These senders rotate every few seconds, and a pause leaves a file nearly empty. The next file can then have a line with the same text at the same offset, which is a retry byte for byte.
Only its neighbours show it. So the high half of a wrapped line's sum now has just its sender, file, offset and second, and two different lines that share it are a gap.
Eight more runs of the same workload followed. The six with no such line were exact and equal. The two with some, 98 and 202, were incomplete and short by just those.

## What held

| Case | Result |
| --- | --- |
| A page of another site, another `Host`, a proxy's header | 403, and nothing counted |
| Off loopback with no TLS | It does not start |
| Over TLS: no token, one for asking, one record under two tokens and again | 401, 403, and it counts twice |
| 200 MiB in gzip; 40 MiB plain | 413; the connection is closed |
| UTF-16 and Latin-1 | Counted |
| 19 lines of the four formats, Squid and combined logs, read by 0.2.0 too | No combined or Squid line differs. HAProxy's, Envoy's, Traffic Server's and Caddy's console differ as 3790 says |

## What remains

- A line with the text, the file name and the offset of an earlier one still counts once, unseen, if no two different lines near it share an offset, or if the sender has parsed its records.
  That takes a file which is rotated while it has about a second's lines, or two senders with one token and one file name. The scripts' lines had offsets 90 bytes apart, and real ones line up less often.
- The index of high halves adds to the shipper's memory and time. Neither was measured.
- A log that is read again in small requests has about 500 lines counted twice before the gap begins. A repeat of only a few old records can go unseen, as can any with no offset in another body.
- A sender that has stopped or drops lines is unseen, as 3791 says.
