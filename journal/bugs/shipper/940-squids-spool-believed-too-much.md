# Bug 940: Squid's spool believed too much

**How it showed.** Ten small ranges counted 2 GB as missed (`squid-abandoned-range`). An origin's `Content-Range: url=` hid its lines (`squid-origin-hides-itself`). A later `strip_query_terms on` merged keys (`squid-spool-cut-queries`).

**Found by** a model testing Treetop against the programs that it relies on.

**Cause.** A fetch for a range was taken to complete. The line was cut at the first `url=`. `%ru` obeys a setting that is one for all logs.

**Fix.** Such a fetch counts what had been read, and leaves `bytes_missed` partly counted: no setting proves that it completes, since the object may be private or the origin may lie. Fields are read by their places. The format has `%>ru`, so the settings no longer put queries in the site's own log either.

**Test.** `accesslog.TestSquidCountsWhatItHadReadForARangeAndDoubtsTheRest`, `TestNoContentRangeHidesALineOfSquids` and `TestSquidsOwnSettingCutsNoQueryOfTheSpool`.

**Cost, and what is left.** Where Squid does fetch the rest, the count is now a marked lower bound, where the guess was right.
