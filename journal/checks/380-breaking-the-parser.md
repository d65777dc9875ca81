# Breaking the parser

A check of `internal/accesslog` and `deploy/caches` by a reader who wrote neither, on nginx 1.22.1, Varnish 7.1.1 and Squid 5.7. Varnish 6 was not tried.

## Other forms of logs

280 logs of seven requests were made before the parser was read. Each went through a real shipper, branch and coordinator, and had to give true counts, or name the cause where a line is unclear. The forms were written from memory of nginx, Apache, Squid, rsyslog, journald, Docker, Kubernetes, Caddy and Windows editors. Those programs did not write them.

271 passed at first, and 275 do now. Every prefix, stray space, encoding, compression and JSON name for a status, a host or a query held.

| Form | What happened | Now |
| --- | --- | --- |
| `TCP_HIT/HIER_NONE` | Hits counted as misses, unmarked | Mended |
| `"$host"` before the referrer | Hosts merged, unmarked | Mended |
| `$host$request_uri` with no scheme (two forms) | Refused with no advice | Says what to log |
| `$host` in the user's place | Hosts merged, unmarked | The same: `jo.smith` is a user. In the manual |
| Methods `XKEY` and `REFRESH` | Counted as requests | Mended since, with four more words. Any other method still counts: only a site's VCL says what it means |
| JSON with a level, a message and no known field | Taken for a server's message; `--once` fails | The same, unless it has a size and a cache status |
| `"status": [200]` | Refused, with the cause | The same |

## One object, two keys

This was the worst fault. An unlabelled host was found by a running majority of the last lines, so the traffic chose the layout. Each of these was unmarked:

- After 300 health checks with `Host: localhost`, requests for `shop.example/a` counted as `/a`.
- A client that kept sending a domain name as `X-Forwarded-For` or in its user name moved the host's place. Others' requests became `/a`, `unknown/a` or `jo/a`.
- When nginx listed two upstreams, the host moved by a field and was lost.

Now a lead of 20 lines ends the vote for good, and a domain name in a place that has never looked like a header needs no vote. `TestNoRunOfRequestsMovesTheHost` restarts the parser at each line.

A first mend let a host that came after the vote name the place for any word. One unquoted header with a space would then have made every key `https/a`. Such a place now takes only domain names.

Some doubt stays, and `host=`, `--host` or a spool removes it:

- A log's first lines decide, so a client that writes most of them can still mislead the vote.
- A host such as `localhost` has none in its key until the vote has found the place.
- If the operator takes the host out of the format and a word takes its place, that word is the host.
- A client can choose its own request's host through a header that is unquoted or never empty, and its own cache status through its user name in a log that has no other.

## True bytes

About 90 runs on real caches, before an origin that counts: ranges, slices, includes, grace, background updates, 304s, HEAD, POST, errors, second upstreams, internal redirects, `auth_request`, mirrors, gzip, hang-ups on both sides and collapsed requests.

| Case | Counted | Now |
| --- | --- | --- |
| Varnish unpacks a gzip ESI page with a private part of 1 MB | 2.2 MB saved, where at most 0.2 was | The spool logs the packed size, which bounds the saving |
| Varnish unpacks a stale object, and fetches it again | 843 kB saved | 0 |
| nginx serves its own file, or unpacks a private one, after a cached `auth_request` | Up to 1.7 MB saved | 0: a hit before any of the body is sent is no part of it |
| Squid collapses four requests | 4 misses, nothing saved | 3 hits and 3 MB, as at the other caches |

`bytes_missed` was within 0.5% of what the origin wrote in all but four runs. They are not mended, and the manual lists them:

| Case | Missed | The origin wrote |
| --- | --- | --- |
| nginx answers 416 on a miss, and hangs up | 0 | 2 MB |
| Varnish serves a range of a private object, and hangs up | 0.7 MB | 2 MB |
| A client leaves nginx during a slice, which is then not logged | 0.1 MB | 0.2 MB |
| Squid fetches a whole object for several ranges, and logs no `Content-Range` | 37 kB | 1 MB |

## Against bae4d86b

Twelve random logs of 3,000 lines, with odd URLs, hosts, users and headers, went through both builds. Eight were the same in every key and count, among them all of bae4d86b's deployed formats.

- JSON with a `key` had changed, and is mended. `"code": 412` or `"method": "bank"` dropped the line in silence, and `"size": "XL"` or `"status": "paid"` made it unreadable. (All but the last were found by reading, and mended before this run.)
- In the two stock formats with no cache status, a user called `HIT` now adds to `bytes_saved`, which is marked as partly counted.
- JSON whose `host` is no domain name now takes `server_name`, as intended.

## The tests that moved from the shipper

Three checks had been lost, and are back: a record forged in Squid's headers that do not end is not counted, an odd protocol leaves every counter whole, and a long URL is not marked. The first line is now a gap, where its first record used to count. Squid cannot write it.
