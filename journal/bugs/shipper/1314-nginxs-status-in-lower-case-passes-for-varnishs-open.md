# Bug 1314: nginx's status in lower case passes for Varnish's (open)

**How it showed.** nginx mapped its cache status to `hit` and `miss`. A hit of 1 MB saved 16 KiB, and was partly counted with advice about Varnish.

**Found by** a model testing the shipper.

**Cause.** Bug 1300's fix knows Varnish's log by such a status, and doubts its sizes.

**Fix.** None, and no code was tried. Varnish can write the same line, and to trust it would count abandoned downloads whole with no mark. The shipper could go by the log's writer where it sees nginx.

**Test.** `accesslog.TestNginxsStatusInLowerCaseSavesWholeReplies`, which is expected to fail.

Since 1308 a status in quotes, beside a whole URL, does the same.
