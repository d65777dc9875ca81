# Bug 4401: lines counted in the wrong hour

**Found by** a model testing inputs, with the real Caddy and Traffic Server.

**How it showed.** A month was exact and empty. HAProxy's time was read in the shipper's zone, though its syslog prefix had another. Caddy's wall clock was read as local in JSON and as UTC in the console format, whatever `time_local` said. `1.79e+09` counted on arrival with no mark. Traffic Server's downloads through a parent counted at their start.

**Cause.** Each reader chose a zone by itself, and nothing compared a line's time with what stood around it. Only a field that looked like a clock was ever called unreadable. Only two routes were known as Traffic Server's.

**Fix.** `timing.go` settles the zone once, after all wrappers are off. Where two moments remain, the record has both, as in the hour that summer time repeats. A time that is no duration and cannot be read marks its line. A route that both Squid and Traffic Server write goes by the log's other lines.

**Test.** `timing_test.go` crosses the writer's zone, the reader's, four formats and five wrappers. `TestRealStockLogsOfOtherProxies` has a far zone, Caddy's other clocks, and a parent.
