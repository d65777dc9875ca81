# Breaking the shipper

A check of the spool, its set-up, Varnish's logger, the outbox and the follower, by a reader who wrote none of them.

Each run had its own mounts, network and processes, with overlays on `/etc`, `/usr` and `/var`. So it used Debian's own settings for nginx 1.22, Varnish 7.1, Squid 5.7 and logrotate, and real `dpkg`, on packages made from each release's list of files. A script stood in for systemd. It read the real units, and ran them as an unprivileged user with their groups. **systemd's sandbox and ordering were not tried, nor `treetop join`.** A client counted its replies, at 1,000 to 2,000 a second, and the sum in the coordinator's answer had to match.

## What held

| Tried | Result |
| --- | --- |
| The README's recipe under Debian's rotation of nginx and Squid; nginx also with `dateext`, `nodelaycompress`, `olddir`, `ifempty` and `nocreate`. Shipper running, paused, restarted, or beside an empty log | Exact |
| The same with the shipper stopped, and `copytruncate` | A gap, and nothing twice. `copytruncate` lost 4 of 10,701 lines |
| bae4d86b's guide, run as written for each cache; then under load the package's upgrade, rotations and the move; and restarts of the cache | Exact. That guide copies its files, so nothing names the folder that is gone |
| The move, killed twelve times at 0.1 to 1.5 s, under load | Exact, for each cache. Up to 8 requests to nginx and 1 to Squid got no reply, over all the reloads of a run |
| Removal, installing again, and a purge | Each cache starts and serves. The time between is a gap |
| The four old shippers with 3,100 lines unsent; then a lost branch disk | Exact |
| The same with a rotation inside the backlog | Every line counts, beside a gap. The changelog says to let the old shipper catch up |
| A truncated or restored spool; a restored outbox | A gap, and nothing twice |
| An emptied outbox; an old branch disk; an outage that fills a 1 MiB outbox, over three rotations; `--once` twice | Exact |
| One full disk under spool, outbox and branch | Exact within the reserve, and a gap beyond it. No process crashed, and counting went on by itself |

## What broke

| Fault | Before | Now |
| --- | --- | --- |
| nginx passes `nginx -t` and refuses the reload, as after a change of its cache's path | The set-up said that it was done, and 0 of 200 requests were exact. A move did the same after the next rotation | The set-up fails unless the cache opens the spool. Such a move is a gap |
| A move is interrupted, taken back with `spool remove`, and made again | 100 requests lost, exact | Every removal records a loss |
| The spool is deleted | Exact and not fed, while requests were being lost | A gap, again every 30 s. The keeper no longer exits |
| and then the nightly rotation comes | Squid crashed | logrotate's unit makes the spool first. `squid -k rotate` by hand can still do it |
| Two shippers of one file, with different names | 7,202 for 3,601, exact | Refused, unless branch, counters or pattern differ |
| A follower of a cache's own log, beside that cache's spool | Every request twice, exact | The follower reads the cache's settings before each commit, and stops with a gap. A lock would have let it win while the spool's shipper was down |
| A copy is found before its original is truncated, and is compressed later, or spans under two seconds | Some lines twice, beside a gap, in 13 of 1,920 runs of two of `TestRealLogrotate`'s seeds | Only the original places later copies, and the live file's first line shows a copy. If all its lines have one time, and the copy is read first, they still count twice beside the gap: equal requests around a rotation look the same |
| The outbox's folder is deleted under a shipper | It tried for ever | It stops, and its next start is a gap |
| A mistyped path | The outbox kept that name, and refused the right one | An outbox that has opened no log has no name. The feed still needs `retire-feed` |
| With no lease: an old worker writes to the rotated file, which is deleted while the shipper is down | Lost, exact | A file that grew and was not seen closed is open for one more rotation |
| With no lease: a second writer, a minute after a deletion or five rotations late | Lost, exact | A gap |

A first mend of the set-up took any writer of the spool for proof, and failed its own test in the second run. nginx's master opens the file even in a reload that it then refuses, for 2.5 s if a port is taken. Now a worker must have it.

The last two were found by reading, and shown on real files with a model of the branch. The first of them was then run with real nginx.

## What cannot be noticed

Each has a twin test.

| Case | Its twin |
| --- | --- |
| A short run of Varnish that no logger saw | An idle run. Timing cannot close this, since a worker restarts in well under a second |
| A user called `HIT`; a host in the user's place | A format with the cache status there; a user called `jo.example` |
| An edit that moves times forwards, which is a gap and also counts again | A truncation, and new requests |
| With no lease, a second writer of a deleted file while the shipper is stopped | One writer, and a restart |
| A disk that zeroes unread lines of the spool | A power cut. The spool is Treetop's own file, so this is at the edge of the third limit |

Squid's `daemon:` drops lines at a reload before they reach the log, which then looks like that of a reload with none lost. The packaged shipper cannot see other users' processes. `treetop doctor` can, and warns.

An empty log counts as continuous over a stop if its first line is stamped from 2 s before the last look to 0.15 s after it. Stamps are whole seconds, so a loss needs a write and a truncation within about 1.2 s of that look, or a later line with such a stamp. That has its twin. A look that was not committed only makes a gap likelier.

## Failures that were not the shipper's

- `TestFaultsLoseAndDoubleNoSyncedLine` gave a gap for Varnish at a load average of 600 (seed 17915610336765169312). The spool said that the logger was absent. The test had two ways to cause that, and its log does not show which: its power cut stopped the keeper later than the logger, and could come before a stopped logger was back, which is a true gap. Both are closed, and the seed then passed, at half that load.
- The outside case of a standing question with a byte-order mark posts its batch in a race with the first asking, whose answer stands for a minute. In twelve interleaved runs it failed twice with the mark, twice without, and four times without it at bae4d86b. At a load of 500 it failed all twelve.

## The tests that were replaced

277 names left `internal/ship`. About twenty of those tests were read beside what replaced them, and the rest were judged by name. Most demanded that no alarm be raised where the design now wants a gap.

Back again are: a mistyped path (which failed), a neighbour's files, unlistable folders, unreadable logs, any order of restores, the last report, summer time, empty rotations, a log on another disk, a server's messages among requests, a log that passes for binary, a repeated long request, slow requests at Varnish, and the fuzzer's three formats and its check of rows. The flips in an old outbox had been thinned from every third byte to every thirteenth. Every third passed three more times, but took the package to 350 s under the race detector, so it stays thin.

Still weaker than before: a batch that straddles a backup's bookmark is left to the gap, piped loggers are run without kills, and a power cut under a followed log is tested only by the order of syncs.

## A move during Squid's reload

The full suite, at a load of 150, lost at least 50 requests under an exact answer in `TestAMoveCountsEachRequestOnce`. A second move undoes the first with a reload, and took the spool's closing for that reload's end.
For Squid it is only the start: it closes all logs, reads its settings, and opens them by name. We infer that the log was renamed in between, so Squid opened the new one with no spool.
`TestAMoveRenamesNoLogWhileSquidReloads` holds a reload at that point. A move now waits for the log to be open again, and records a gap if any reload overlaps the renaming.
That test then failed once with a false gap. We infer that the move's own reload had queued behind the other, where nothing showed it. A move now lets the other end first, and reloads only if the spool is open.

## Processes that died in the tests of a move

Three of six loops over those tests failed at a load of up to 275: a coordinator got SIGTERM, or nginx went silent. One move of Varnish had timed out before, and its output was not kept.
We first suspected Varnish's logger, but 174 runs of its tests alone passed. The rig gave its children `Pdeathsig`, which follows the parent's *thread*, and a failed move of Squid ends its thread on purpose, in the same process.
Each child now keeps the thread that started it. No limit or assertion changed.
