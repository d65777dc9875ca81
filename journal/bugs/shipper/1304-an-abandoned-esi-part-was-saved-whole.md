# Bug 1304: An abandoned ESI part was saved whole

**How it showed.** Ten clients read 100 kB each of a page with a cached part of 30 MB, and `bytes_saved` was an exact 300 MB (`varnish-abandoned-esi`).

**Found by** a model testing the fixes to logs and spools.

**Cause.** The failed write is logged by the outermost page, and [930](930-varnish-saved-the-whole-of-an-abandoned-download.md) took it only from that page's account.

**Fix.** The logger holds a part of over 16 KiB until its page goes on or ends, and takes the unsent bytes from the last part at each depth. It no longer takes any before Varnish 6.6, whose accounts have what was written.

**Test.** `deploy.TestAnAbandonedPartSavesOnlyWhatVarnishSent`.

**Cost, and what is left.** If the write failed in the text after a whole part, the two share the saving wrongly, and their sum is right.
