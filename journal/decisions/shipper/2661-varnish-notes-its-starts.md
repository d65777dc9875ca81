# 2661. Varnish notes its starts, and its logger checks its lines

**Problem.** A run beside no logger left no trace, and a changed byte counted under another key ([bug 1269](../../bugs/shipper/1269-a-spool-has-moments-with-no-witness.md)). The keeper compared command lines and mounts to find a Varnish in another folder, and missed `VARNISH_DEFAULT_N`.

**Rule.** Varnish's unit notes each start and end. A noted run that the logger does not read is a gap, whatever the reason. [841](841-a-short-run-of-varnish.md) refused this, since it misses a worker's restarts, so inotify stays beside it.

| Option | Verdict |
| --- | --- |
| A count in the spool's header | A paused shipper can hold its lock for 20 s, and would delay the cache's start. |
| Note the ring's name after the start | The step must wait for a worker, which may never come. |
| Match notes and rings by their times | A clock that is set at a boot would make a gap. |
| **An extended attribute for each start** | Chosen. It needs no lock, and the logger may remove it. |

Only the last was built. A failed start is taken back by its exit status, since a mistake in VCL must need no `accept-loss`. A kill or a power cut in the second before the logger opens a new ring is a gap.

**Wrong guess.** That the logger could remove a note once it had the ring. A logger that was then given another folder reported one gap, and vouched for all that followed.

**Lines.** The logger turns `varnishncsa`'s `varnish1` into `varnish2`, which ends in a CRC. So a spool that was made by hand gets it with its old flags. Labelled fields say whether a reply could be cached, and how long its fetch waited. Nothing reads them yet, and the reader skips any such field.
A line grows by about 60 bytes. The checksum and the search for cut URLs take 4 µs a request (`BenchmarkMarksAndChecksums`).

**Other releases,** built from source:

| Release | Found | Now |
| --- | --- | --- |
| 6.0.16 | `varnishncsa` leaves out ESI parts, so nothing was saved, with no mark. | The logger spells their reason `ESI`, which it does not know, and so logs. |
| 6.0.16 | The end of an HTTP/2 session passed for an overrun. | The logger remembers which ids are sessions. |
| 6.0.16 | A reply's size includes the framing of its chunks, so `TestAnUnpackedPageSavesNothingOfItsFetchedPart` fails by 0.03%. | It is documented. |
| 7.7.3 | The logger ignored `VARNISH_DEFAULT_N`. | It heeds it, and the set-up refuses it as it does `-n`. |
| 8.0.0 | Its worker waits a minute to exit if only the manager is signalled. | The tests pass there with `debug=+vclrel` and `cli_timeout=5`. |
| unknown | A ring with another marker left a new spool exact and empty. One with another name would too. | Both are gaps. |
