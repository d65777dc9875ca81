# Counting what the cache fetched

## The problem

`bytes_missed` and `bytes_saved` were the bytes sent to clients, split by cache status. Before an origin that counts, exact answers were far off:

| Traffic, after a miss and a hit of 1 MB | Origin sent | Missed, saved before | Now |
| --- | --- | --- | --- |
| five 1 kB ranges | 6 MB | 1.005, 1 | 6, 1 |
| twelve 503s | 5.8 MB | 1, 1 | 5.8, 1 |
| Varnish's grace, nginx's background update | 5 MB | 2, 4 | 5, 1 |
| an ESI page with a private part | 5.1 MB | 2.1, 4.3 | 5.1, 1.3 |

## The options

- **Add `$upstream_bytes_received` to the old line.** It mends ranges, errors and local files, and not background updates. Slices and includes are fetched by subrequests too, which that line does not show.
- **Join all of a request's lines in the shipper.** Exact, but the shipper would have to save its open requests with its position, or lose bytes at each restart. Not built.
- **Let each line count what it fetched itself.** Chosen. `bytes_missed` then needs no memory at all. Only `bytes_saved` relates lines to each other:
  - nginx's subrequests share variables with their request, so a `map` with a named capture makes the request's line list their fetches. The list stops at 2,000 bytes, and then nothing is saved.
  - Varnish has no such thing. The parser remembers up to 32,768 transactions, and a saving whose other half it has forgotten is not counted.
  - Squid has one line for each request, with `%<bs`.

`TestRealCachesCountWhatTheyFetch` holds each against the origin: to the byte, or within 0.1% where chunks or a pipe add framing.

## What failed

Each of these looked right on paper, and was found by that test:

- A subrequest's `$body_bytes_sent` is the running total of its request. Counting it gave 6.5 MB saved where 1.1 MB was.
- `varnishncsa` leaves out the attempts before a restart, so a body just fetched came back as a plain hit. A restarted request now saves nothing.
- At first only a 304 let a stale hit save anything, so a cache that rode out a failing origin saved 0 of 2 MB. A request now saves what it sent less what its fetch got.
- We expected caches to log the error body that makes them serve a stale copy. They hang up after the headers: of 400 kB, nginx read 3.7 kB and logged a body of 0, and Varnish logged 0. `Content-Length` would bound it, but would turn an abandoned film into a gigabyte missed. They count what they read.

A fetch of Varnish has only the URL that VCL made. Looking ahead for its request would make the key depend on where a batch was cut, so `treetop.vcl` carries the URL instead.

## Releases of Varnish

We built 6.0.16, 6.6.1 and 7.7.1, beside Debian's 7.1.1. `-p vsl_reclen=8192` alone stops both of release 6 ("Must be no more than 4084b"). With `vsl_buffer` first, all start.
`varnishncsa` has `-E` only since 6.4. Without it, 6.0.16 had the true `bytes_missed` and saved 0 for ESI pages.

## A host that passes for a path

Spools have the host in a field of its own. A format that joins it to the path has one line for two different requests, which `TestAHostHeaderChoosesNoOtherKeyAtVarnish` and
`TestAQueryWithNoPathHasOneKeyAtNginx` show with the real caches. Refusing such lines would refuse every path with two slashes in Varnish's stock format.
