# A long URL at Squid hid the next request

**How it showed.** Fifty requests for `/hot`, each after another visitor's URL of 9,000 bytes, were missing from an exact answer. Nothing warned.

**Found by** a check of the connectors against Debian's Squid 5.7.

**The cause.** Squid cuts a record after 8,191 bytes, and its newline with it. The next record goes on in the same line, and the shipper read only the first.

**The fix.** The parser parts a line where a record starts at that byte. A record that is cut after its URL counts. One that is cut within its URL is left out,
and makes the counters partly counted if it was served, as at a stock Varnish. `Rules.Attentive` keeps earlier batches as they were.
We did not add a `logformat` to `squid.conf`: a second `access_log` for the same file would log each request twice.

**Test.** `TestARecordThatSquidCutsDoesNotTakeTheNextWithIt`.

**The cost.** A visitor who is served a URL of over 8 KB makes the counters partly counted, unless `--drop-query` leaves its key whole. So does a megabyte of cut records in a row.
A cut record has no newline, so like any unfinished line it is not read until another follows it in its file. [Bug 413](413-a-cut-record-ended-a-file.md) is about one that none follows.
