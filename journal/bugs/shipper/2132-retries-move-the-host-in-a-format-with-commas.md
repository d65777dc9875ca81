# Bug 2132: retries move the host in a format with commas

**How it showed.** A format ends `$upstream_status, $host`, and the log starts with 50 retried requests. The next 50 count under `--host`, with no mark. This was shown on the parser alone.

**Found by** a model fuzzing the fix of [2130](2130-retries-at-a-logs-start-moved-the-host.md).

**Cause.** A line does not show which separators are the format's and which a list's.

**Tried.** Leaving the lists out of the place works only where the format parts its fields with spaces. Elsewhere the vote is for the pushed place, as in earlier releases. Of that fix's 186 worse lines, 136 have such formats. The other 50 were not traced; a run with only domain names as hosts has none.

**Test.** `accesslog.TestRetriesMoveNoHostInAFormatWithCommas`, which is expected to fail.

## Fixed

No place is voted for any more. Such a log waits for `--log-format`, whose reader tries each way to end a list ([2680](../../decisions/shipper/2680-a-layout-is-declared-or-recognised.md)).

**Test.** `accesslog.TestRetriesMoveNoHostInAFormatWithCommas`, which now demands the wait, and then the true host.
