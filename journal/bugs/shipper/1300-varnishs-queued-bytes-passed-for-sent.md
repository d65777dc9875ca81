# Bug 1300: Varnish's queued bytes passed for sent

**How it showed.** A client took 100 kB of a cached film of 40 MB, and `bytes_saved` was an exact 40 MB. It took a followed log of `varnishncsa`, or a spool whose Varnish lacks `vsl_mask=+Debug`.

**Found by** a model mending [930](930-varnish-saved-the-whole-of-an-abandoned-download.md).

**Cause.** Varnish logs what it queued. Only a Debug record gives the rest, and the lack of one passed for a whole delivery.

**Fix.** A size that is only known to have been queued counts up to 16 KiB, a socket's first buffer. Beyond that, `bytes` and `bytes_saved` are partly counted. That holds for every line of Varnish's own logs. In a spool it holds unless the logger has seen that Debug records are on: since 7.1 each session has some before its first request.

| Other evidence | Why not |
| --- | --- |
| The session's end, `TX_ERROR` | It showed in each trial, but Varnish's source gives `REM_CLOSE` for `EPIPE`, as for an ordinary end. |
| `varnishadm param.show` | The logger may not read Varnish's secret. |
| The parameters in shared memory | Their layout is private to each release, and they say nothing of a backlog. |

The first version panicked where the ring wraps, which `deploy.TestVarnishsLoggerCopiesAllOrSaysSo` found.

**Test.** `deploy.TestAVarnishThatHidesFailedWritesSavesOnlyWhatIsSure`, `accesslog.TestALargeReplyInAnyLogOfVarnishsIsOnlyPartlyCounted`.

**Cost, and what is left.** A followed log of Varnish no longer ranks large objects by their savings. By their source, Varnish 6.6 and 7.0 log no such records for a session, so their spools are partly counted until a run's first Debug record. Only 7.1 was run.
A log that shows nothing of Varnish needs `--format varnish`, and one that is read by `--pattern` is believed. `BenchmarkRecords` is unchanged, at 2.2 µs for a line of JSON and 2.7 for Varnish's. A log with whole URLs and no cache status is now parsed twice.
