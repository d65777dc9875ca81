# 350. The spool, and who looks after its room

**Problem.** The shipper inferred what a rotator had done, and sometimes inferred wrongly, with an exact answer. Pipes, sockets and Squid's log daemon had each lost lines or stopped the cache.
A prototype of an append-only file had lost nothing, but had met no power cut, and no stopped shipper beside a filling disk.

| Question | Options | Choice |
| --- | --- | --- |
| How to free the start | Holes alone reach ext4's 16 TiB in about 18 months. A collapse moves every offset. | Holes each 1 MiB, and a collapse each 64 MiB. The next header is first written into the hole's last block, so one call moves the lines and their base together. |
| Who renews the reserve | If only the shipper does, any outage longer than the reserve is a gap, even on an empty disk. | A small service of its own. So the reserve can be 256 MiB, and not 1 GiB. |
| A stopped shipper and a filling disk | Let it fill, which stops the branch and harms the cache; or drop lines. | Drop the oldest, only when the disk is nearly full, and report a gap. |
| What a power cut tears | Report a gap, so that each cut needs a person; or skip it. | Skip it: those lines were never synced. Each line starts with a mark that a client cannot write. |
| Removing the package | A block of nginx's that names the spool's format would stop nginx once that is gone. | Blocks include a glob. If `nginx -t` still fails, a stub keeps the names. |

**Measured,** with `TestFaultsLoseAndDoubleNoSyncedLine -faults-for 8m`: nginx 1.22, Varnish 7.1 and Squid 5.7 at 3,000 requests a second, with a real shipper, branch and coordinator.
A power cut kills the processes, and goes on from a copy of the loop device's file, which has only what ext4 had written.

| Cache | Kills | Pauses | Reloads and rotations | Power cuts | Counted once | Unanswered or unsynced, and counted at most once |
| --- | --- | --- | --- | --- | --- | --- |
| nginx | 573 | 128 | 235 | 78 | 1,189,129 | 105,894 |
| Squid | 527 | 139 | 270 | 78 | 1,210,850 | 111,230 |
| Varnish | 495, and 94 restarts of the logger | 80 | 75 | 62 | 1,038,398 | 139,053 |

The final answers were exact. Each key has 50 requests, so a loss and a double within one key would cancel. With the reader's sync taken out, the test fails within five cuts.
Writing, syncing, reading and freeing 3,000 lines takes 3.3 ms (`BenchmarkReadAndFree`). The machine had a load of about 100 on 32 cores, so the runs say nothing useful about the caches' latency.

**What failed.** Varnish's first long run ended with a gap: 5 of its 66 cuts were taken for losses. The keeper noted an absent logger on a single look, and could look in the moment after the logger had died.
It now needs two looks in a row. The row above is the same seed after that.

The package was also run under systemd, in a virtual machine: an upgrade and a move, and then a new install through logrotate, a reinstall, a reboot and a reset, with every answer exact, and a purge. That showed the doctor calling the two new units misconfigured, which the tests with a stand-in for systemd had not.
