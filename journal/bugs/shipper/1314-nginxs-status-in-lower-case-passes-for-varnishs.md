# Bug 1314: nginx's status in lower case passes for Varnish's

**How it showed.** nginx mapped its cache status to `hit` and `miss`. A hit of 1 MB saved 16 KiB, and was partly counted with advice about Varnish.

**Found by** a model testing the shipper.

**Cause.** Bug 1300's fix knows Varnish's log by such a status, and doubts its sizes.

Since [1308](1308-the-mends-misread-quoted-statuses-and-lua.md) a status in quotes, beside a whole URL, did the same.

**Fix.** The shipper and the import read nginx's settings. A line that fits a `log_format` which they give for its file is nginx's. Where they are out of sight, a quoted status in upper case shows another cache, as a bare one does.

**Test.** `accesslog.TestNginxsStatusInLowerCaseSavesWholeReplies`, whose parser is now given the formats as the shipper's is. Also `setup.TestTheFormatsOfALog`, and a row of `TestALargeReplyInAnyLogOfVarnishsIsOnlyPartlyCounted`.

**Cost, and what is left.** The settings are read every 5 s while lines come. A line takes 2.9 µs with its format, and 3.5 µs without (`BenchmarkNginxFormat`). [1710](1710-a-field-of-another-format-became-the-host.md) mends this fix. A log in lower case that is away from nginx's settings is the twin of Varnish's. It stays partly counted, and the cause now names `--format`.
