# What became of the leads on logs

| Fault | Outcome |
| --- | --- |
| An old worker writes to a deleted spool after the shipper's restart. | Fixed (1251). |
| A btrfs disk fills and empties between two looks. | Fixed for writes (1250). Fixed for `fallocate` at a new spool, and open at an older one or in a snapshot (1253). |
| A line is cut before its request while no shipper runs. | Fixed (1252). |
| nginx buffers a followed log, with its settings out of sight. | Fixed where they can be found (1254). Open where they cannot (1257). |
| Squid's daemon drops lines out of the shipper's sight. | Fixed for other settings files (1255). Open for a container (1257). |
| Two followed logs have the same requests. | Open (1268). Two refusals were built, and each stopped honest logs too. |
| A spool's line changes before it has a checksum. | Open (1269). Checksums by Varnish's logger were built, and broke the reading of a cut append. |
| Varnish starts and ends within 20 s beside no logger. | Fixed where the keeper runs, and open where it does not (1269). To doubt each stop of the logger gave a false gap. A first run beside a paused logger is a gap: `short-varnish-run-unseen` passes. |
| An orderly reboot is a gap for a followed `varnishncsa`. | The gap is true. Varnish at about 80 requests a second was stopped and started in Debian's order, and 26 of 372 requests were in no line. With the logger first up and last down, 10 of 344. |
| A gap of the random histories is one line too long. | Fixed (1258). |
| A move's gap has no start. | Fixed (1259). |
| `no-drop-param-during-import` fails. | Its keys and counts are right. It also demands `exact` across a day that no log shows, which would be false for a cache that served then (890). `e2e.TestAShipperThatStartsDuringAnImportKeepsNoDroppedParameter` demands the same answer of a followed log, and of a spool once that gap is accepted. |
| An empty log is written and truncated between two looks. A second writer's file is deleted while a shipper with no lease is stopped. | Impossible: `ship.TestSomeChangesLeaveTheBytesOfHonestTraffic` and `TestASecondWriterOfADeletedFileLeavesNothingForAStoppedShipper` have the twins. Only refusing every followed log would tell. |
| A person adds lines to a rotated file of an imported log. | Impossible: `e2e.TestAShipperCountsNoImportedLineAgain` has the twin, which is made before Treetop first runs. |
| Builds up to `368bc46` left out the lines of a full counter, unmarked. | Fixed (1600). |
| A hypervisor hides a pause before a boot. | Not tried on a real hypervisor. `TestAHiddenPauseBeforeABootIsTheTwinOfALongerNight` has the twin. |
| A restore under a new outbox is a gap, though the logs have every line. | Open, with no wrong answer: `ship.TestAnOutboxThatDoesNotMatchTheBranchTakesOverWithAGap` shows it. No new fix was tried; bug 111 has those that failed. |
| With two shippers, an outage of over a minute spoils its windows for good. | It shows, with no wrong answer. Two backlogs of three hours were sent in turn. The totals and an earlier hour were exact, and those three hours incomplete. No fix was tried. With one shipper they recover: `logger-outage-spoils-windows` passes. |
| A parameter's name is not respelled. | Fixed (1265). |
| A cut archive passes for whole. | Fixed for xz (1266). gzip and zstd failed at every length. |
| A boot beside a paused logger is no gap. | Fixed (1267). |
| The logger ignores a live ring that its note calls ended. | Ruled out: `varnish-stale-ring` passes. |
| A lost outbox after a move leaves a branch not fed. | Fixed before (904): `lost-outbox-after-move` passes. |
| `--from-end` under a fast clock hides dated files. A dated file comes and goes during a pause. | Fixed before (906). |
| A clock behind a backlog dates a chunk by its last line. | No wrong answer in one trial, with lines from two hours before the clock to three after it. The totals were exact, and each hour up to the present incomplete. The later hours were not asked about once they had come. |
| A replay sends a stand-in for each batch that is gone. | Speed. |
| A second move beside an old `LOG.before-spool` reads it again. | Fixed (1271). |
| With two producers, a damaged unsent batch is lost at its arrival, and not at its lines' time. | Ruled out. A byte of an unsent batch, three hours old, was changed beside a second producer. After `accept-loss` its lines' hour was incomplete, and an hour before the log exact. |
| Varnish counts a request with no `Host` and its fetch under two keys. | Ruled out with a real Varnish and a spool: one miss and two hits with no `Host` have all their bytes under `localhost`. |
| A move of Varnish is cut short, and a boot follows. | Fixed (1274). |
| A move overlooks a relative `access_log`. | Fixed (1273). |
| `--from-end` on an empty log, with a kill, is sometimes incomplete. | It shows in 24 runs of 36, always with the right counts. The branch was down, so no line had been saved at the kill. The restart met a file that was empty and was first written a second later, which is the gap that the manual lists: a truncation meanwhile would leave the same bytes. Lines have whole seconds, so in the other runs the first passed for written at once (`beganAtOnce`). |
| A backup of `bae4d86b` has no bookmark for a takeover. | Fixed (1371). |
| A backup of an emptied folder waits for an administrator. | It shows in 2 runs of 2, with right counts: after a whole replay the branch is still behind, and waits for the producer and `~administrator`. `backup` had warned that it was behind. No fix was tried. |
| Two kills and a restore leave a branch missing for seconds. | It shows in 3 runs of 16, with no wrong answer. The coordinator waits for an earlier process to fall silent. The two that were timed were exact after under 20 s, unaided. No fix was tried. |
| Settings stop naming the spool before the keeper's first look, or its restart. | Fixed (1650). |
| A restarted keeper excuses a bypass. A touched secret is one. | Fixed (1330, 1331). |
| A worker is killed after its buffer was edited out. | Fixed (1332). |
| A worker's file has a deleted spool's inode number. | Fixed (1651). |
| A bypass is taken out within 10 s of its load, or at a Squid of several processes. | Narrowed to about 0.2 s (1652). Such a Squid is bug 1704. Its log daemons also showed its reloads in a trial, but it need not have any. |
| Squid dies if it rotates with no spool. | Open (946) where nobody may make the file. Two more ways were tried. |
| One of Squid's own rotations was a gap, with the shipper restarted 1.5 s after it. | Not reproduced. Squid 5.7's daemon renamed the log up to 0.85 s after the signal, in 20 rotations with and without `buffered_logs`. On a busy machine that may have fallen in the restart, which is the gap that the manual lists. That is an inference, and no shipper ran in the trial. |
| An import refuses a site that has only another's health checks. | It stays. `grep` on the other log leaves the same bytes, which would count twice (`oldlogs.TestAQuietSiteIsTheTwinOfAnExtract`). The refusal now says how to count both. |
| Varnish or its old logger restarts under a follower, or inside a move. | Fixed (1653). |
| A reinstall moves a shipper again, or strands it. | Fixed (1654). |
| A shipper or a second set-up starts inside a move. | Fixed (1655). |
| A new outbox counts errors that another producer has. | Fixed (1656). |
| A move overlooks a path with a variable. | Fixed (1657). |
| A reload before a move's renaming doubles counts. | Fixed (1658). |
| A move from an empty log passes a paused `varnishncsa`. | Fixed (1659). |
| Settings that nothing loaded, or that the cache has left, are a lasting gap. | Fixed (1660). |
| A killed set-up turns Squid's own log off, or a running logger blocks the next. | Fixed (1661). |
