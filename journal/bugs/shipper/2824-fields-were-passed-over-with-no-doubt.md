# Bug 2824: fields were passed over with no doubt

**How it showed.** Each of these gave false keys or sizes with no mark.

- A host before or after Squid's native line with a bare path, or before JSON.
- With `--host`, another host under an unknown label.
- A query called `search` or `url_params`, one that starts with `?`, and one that is an object.
- `request_uri=` after a combined line whose request differs. There `--fields url=` and `query=` did nothing.
- The machine in a record of GELF or syslog, and Logstash's `path` beside a status.
- Apache's `304 - 1234`, whose duration was taken for the size.

**Found by** a model writing other forms of known kinds.

**Cause.** Some readers did not look at what they passed over.

**Fix.** Each is now a doubt, so the lines wait. Fluentd's tag before JSON looks like a domain name, and is known by its two tabs.

**Tests.** `testdata/declared.txt`, the last tests of `accesslog/labelled_test.go`, and `accesslog.TestANumberAfterADashIsNotTakenForTheSize`.
