# Bug 4402: the formats of HAProxy and Caddy were read loosely

**Found by** a model testing inputs, with the real programs.

**How it showed.** An empty block of captures, or a field after them, became part of the host. One `<BADREQ>` marked the errors for a cut URL. With ISO times or levels in lower case, Caddy's console format counted each 502 twice. Its empty 200s, logged as 0, were dropped.

**Cause.** The braces were trimmed and not parsed. The console format was matched in its default spelling only, and any other fell to the reader of JSON, without its logger.

**Fix.** Captures are one or two blocks in braces, or the line is not HAProxy's. The console format takes any time and level, and shares with JSON the rule for what is a message. [Decision 4410](../../decisions/shipper/4410-what-a-line-cannot-show.md) has the rule for status 0.

**Test.** `haproxy_test.go`, `caddy_test.go`.
