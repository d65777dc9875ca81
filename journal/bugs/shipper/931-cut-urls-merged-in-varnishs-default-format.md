# Bug 931: cut URLs merged in Varnish's default format

**How it showed.** Two long URLs led an exact answer as one key (`varnish-cut-urls-merge`).

**Found by** a model reproducing the known issues.

**Cause.** The parser knew Varnish only by a cache status at a line's end.

**Fix.** A target of just 254 bytes is doubted wherever the format joins it to the host, unless the line or `--format` shows another cache.

**Test.** `accesslog.TestAURLOfVarnishsLengthIsDoubtedUnlessAnotherCacheLoggedIt`.

**Cost, and what is left.** nginx's stock format, and any with a cache status, give no gap. One that copies `varnishncsa`'s has the same bytes, and needs `--format nginx`.
