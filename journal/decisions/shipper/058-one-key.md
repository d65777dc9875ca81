# One key for one object

## The problem

The key was whatever the log said. nginx's combined format has no host, so `shop.example/b.bin` and `blog.example/b.bin` were one key, while Varnish
and Squid logged `http://shop.example/b.bin`, a third. A mixed fleet's "exact" totals were exact sums of the wrong things. 404s, `CONNECT` targets and Squid's
`error:invalid-request` ranked as objects.

## The options

A key's group at depth N is to be its text up to the Nth `/`.

| Form | Depth 1, 2, 3 | What goes wrong |
| --- | --- | --- |
| `/b.bin` | `/`, directory, … | Two sites' objects merge. |
| `http://shop.example/b.bin` | `http:/`, `http://`, host | Two useless levels. Behind a TLS terminator Varnish logs `http` where nginx logs `https`. |
| `/shop.example/b.bin` | `/`, host, directory | It cannot be told from a path with no host. |
| **`shop.example/b.bin`** | host, directory, … | Sites that differ only in scheme or port merge. |

The port has to go, because nginx's `$host` has none. A log with no host gives `/b.bin`, as before: a key with an empty host, whose directories
are at the same depths. The nginx format that we recommend writes the request line as `varnishncsa` does, so one expression reads both, and the combined format too.

Caches also spell one byte differently: `\x22`, `\"` or `%22`. So escapes are undone and each byte is written in one way. An encoded delimiter, such as `%2F`, stays
encoded, since it is another URL. A pattern's or a JSON line's `key` is still taken as it is; `url` is the field that is respelt.

## What counts

A status from 200 to 399, for an HTTP URL or a path, by any method but `CONNECT`. A 304 is a request for the object, and a redirect can be cached like one.
The other lines have a counter of their own, so that they do not raise the alert for lines that cannot be understood.

Of a public server's 10,000 lines in the combined format, 9,779 counted, 220 were errors, and one is cut off in the original. The top five agreed with `awk`.

## The test

`TestThreeCachesGiveOneKey` sends the same requests through nginx, Varnish 7.1 and Squid, with the settings in `deploy/caches`, ships each log to a branch of
its own, and asks for the sum. The requests have two hosts, capitals, a port, a trailing dot, a query, raw and encoded UTF-8, quotes, errors, a `CONNECT` and garbage.
Squid needs `strip_query_terms off`, or it logs `/b.bin?` for every query.

Installing the packages also showed two mistakes in our unit. `varnishlog` is a user in Debian, and the group is `varnish`. The log is `varnishncsa.log`, not `access.log`.

## Cost, and old batches

A line takes 4.4 µs (nginx), 2.3 µs (Squid) or 4.9 µs (JSON), against 2.6, 1.4 and 3.7 µs before: one run each, on a busy machine
(`go test ./internal/ship -run '^$' -bench Parse`). At 3,000 lines a second that is under 2% of a core.

A batch number must always mean the same increments, so batches from an old ledger are replayed under the old rules. A fleet that upgrades has both forms
of a Varnish or Squid key until retention drops the old one.

**Tests that are gone.** Commit `540b1430` took out `TestThreeCachesGiveOneKey`.
