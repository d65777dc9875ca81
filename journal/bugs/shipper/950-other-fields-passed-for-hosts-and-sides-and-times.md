# Bug 950: other fields passed for hosts and sides and times

**How it showed.** After the fixes of bugs 943 and 944, sites merged after one request with no `Host`, beside a quoted `$proxy_host`, and in JSON whose client is `src`. Visitors of group `b` were dropped, and `build_date` dated lines (`one-request-moves-the-host`, `host-guess-merges-sites`, `variant-b-dropped`, `json-other-date-is-time`).

**Found by** a model testing the fixes to logs.

**Cause.** Those fixes went by the look of one field in one line.

**Fix.** Each needs evidence. A later place rivals the host's only if it has had nothing but addresses, and only in lines with a name there. A quoted name beats `sn=` only in a place that has once equalled it. An address in `host` stays beside another address, or a `request`. A line with a handling is no fetch, and a bare `b` needs a `c` and no other letter in the log. An unknown name of a time may have only words for times, requests and lines.

**Test.** `accesslog.TestAFieldThatOnlyLooksLikeAHostOrASideIsNone` and `TestTheDateOfSomethingElseIsNotTheLines`. One row of `TestNoHostOrRequestIsGuessed` was the very line that `$proxy_host` leaves, and has gained a line that tells them apart.

**Cost, and what is left.** A combined line takes 1.7 to 2.0 µs for 1.5 to 1.9, and one of JSON 1.7 to 1.9 for 1.8 to 2.1 (`BenchmarkRecords`, three runs each on a busy machine). Until a request for a server's first name is read, its aliases count under that name. A fetch with a bare `b` counts if it is read before any `c` is written. Where a log has had two unlabelled names in every line, the first line with only one still chooses the place, as it did before bug 943.
