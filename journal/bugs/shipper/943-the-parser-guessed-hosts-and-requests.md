# Bug 943: the parser guessed hosts and requests

**How it showed.** Objects merged or split behind a colour code, a `--host` with a scheme, a client's address named `host`, a server's name beside the host, or one client's first 25 lines. Fetches counted as requests, and 1,500 repeats as one (`colour-hides-host-a`, `host-flag-unchecked-a`, `json-host-is-client-a`, `server-name-beats-host-a`, `first-lines-choose-the-host`, `varnish-backend-lines-a`, `syslog-repeated-thousand`).

**Found by** a model trying logs as people really have them.

**Cause.** Each had evidence in the line that the parser did not read.

**Fix.** Colours are stripped. `--host` is cut down to a name, or refused. An address in a collector's `host` is the client, unless another field is. A quoted domain beats `sn=`, unless its place is a header's. The host's place moves when it proves to be X-Forwarded-For's. Side `b` is no request. Repeats count up to 16 million, and are a gap beyond.

**Test.** `accesslog.TestNoHostOrRequestIsGuessed` and `TestAHostsPlaceThatIsEmptyWasAHeaders`.

**Cost, and what is left.** With bug 944, a combined or JSON line takes about 2.0 µs for 1.7 (`BenchmarkRecords`, one run each on a busy machine).
