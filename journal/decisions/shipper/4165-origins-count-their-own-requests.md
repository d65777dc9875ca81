# 4165: Origins count their own requests

**Problem.** Each cache gave `--of origin` another meaning. nginx and Squid put a client's whole request under the last server and the client's status, and Varnish counted its fetches. Seven wrong exact counts were found in an hour, and no test compared a cache with anything but itself.

**Decision.** With a spool, that space is what the origins' own logs would say: each slice, attempt or check is one request, under the origin's status, with its own bytes and time. It has no hits and saves nothing. Every other space follows the client. The writers give facts, and `accesslog/fetch.go` has the one rule.

| Option | Why, or why not |
| --- | --- |
| Keep one origin for a request, and mark those with several | Every site with slices would be partly counted for good. |
| A list of fetches in nginx's line | A line would have many keys in one space, and no bound on its length. An earlier shipper would miscount it. |
| One fetch in a line | Chosen. A plain miss is still one line, and an earlier shipper reads the others as parts. |
| Pair Varnish's lines in the parser's memory | A restart of the shipper between the two would lose a count unmarked. The logger already holds a fetch for its request, and saves that. |
| Have Squid log each attempt | Squid 5 has no such field. An annotation can only count them, so that space is marked. |

**Test.** `accesslog.TestEachSourceCountsWhatItsClientAndItsOriginsRecorded` sends 28 requests through each real cache to two origins, and compares 11 counters in six spaces with their records. A source lists the only marks that it may leave. It found Squid's hidden attempts at its first run. Pipes have the status 000, since Varnish does not read it. Includes and background updates are not in it: there Varnish counts a part's bytes under the part's status and type, and nginx under the page's.

**Cost,** on a machine with a load of about 70, old and new in turn.

| | Before | After |
| --- | --- | --- |
| nginx's CPU for a hit, 100,000 by `ab -k -c 4` | 23.9 to 25.6 µs | 21.8 to 25.5 µs |
| Parsing a line of the module, `BenchmarkRecords` | 1.9 to 2.0 µs | 2.1 to 2.2 µs |
| of Squid's spool | 1.8 to 2.0 µs | 1.7 to 2.0 µs |
| of Varnish's spool | 2.5 to 3.6 µs | 2.9 to 3.0 µs |

Formats that did not change moved by as much between runs.
