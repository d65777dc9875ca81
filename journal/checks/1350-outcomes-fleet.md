# 1350: what became of the leads on headquarters and upgrades

| Fault or lead | Outcome |
| --- | --- |
| A move to etcd in the wrong order hides a loss. | Bug 985 is fixed, but stays open for a fleet's first day with no note beside the identity. |
| A recovery admits a revoked machine, or revokes an innocent one. | Fixed: bug 984. |
| Branches keep settings that the store has lost. | Fixed: bug 1350. |
| etcd outgrows its memory. | Fixed: bug 986. |
| Polls come no less than 5 s apart. | Fixed: bug 1360. |
| A replaced machine's reports hold, and an invitation shuts out the true one. | Fixed: bug 1351. |
| A machine whose first join was written off is admitted, though the manual said not. | It still is, since nothing has replaced it, and the manual now says so. The next join revokes it: bug 1351. |
| After 2 of 6 joins that were written off, the replaced machine's lower bound stayed, in one random run. | Three more runs gave 0 of 20. The one form that remained is fixed: bug 1368. |
| A redirect sends the token in the clear. | Fixed: bug 1352. |
| Audit events lack `who` or `from`. | Fixed: bug 1353. |
| A join at another fleet's machine revokes the working one. | Fixed: bug 1354. |
| A changed `--etcd-ca` is not read. | Fixed: bug 1355. |
| A branch keeps a stale coordinator's rate. | Fixed: bug 1356. It still has that rate while that coordinator stays connected. |
| Dials of a restarted branch hang over IPv6. | One such hang showed on the model of a link, and is fixed: bug 1357. Over real IPv6 on loopback, a branch that was killed 11 times was counted again within 2.1 s each time. |
| A backup's settings cut keys; a clone on etcd leaves the original in force. | Fixed: bugs 1358 and 1359. |
| `accept-loss --gaps` does not name a branch that is down. | Fixed: bug 1361. |
| The manual has no steps for a rollback. A second upgrade leaves a branch owing batches that it has. | The steps are in the manual, and `enrol.TestAFleetGoesBackAndIsUpgradedAgain` follows them with no `accept-loss`. They also passed once under systemd, with the package, nginx and a spool. Squid and Varnish were not tried. |
| A rehearsal with "no coordinator" does not start. | The runbook now gives `--coordinator ""`. |
| A stranger who races packets keeps a branch out. | Open: bug 120 has one more attempt that failed. |
| A revoked machine raises a mark before any witness. | Impossible: bug 568, `TestAThiefsBatchesLookLikeThoseFromBeforeALostRevocation`. |
| The store goes back, and no witness comes, or comes late. | Impossible where the whole machine goes back: `TestALostChangeThatNobodyShowsLooksLikeNoChange`. Fixed where the note's disk survives: bug 1363. |
| A new folder skips the wait for witnesses in a fleet's first hour. | Fixed where the note survives, and after a rotation: bug 1363. With no note it is open: bug 985. |
| A `coordinator.pem` from before a rotation by `bae4d86b` cannot open later stamps. | Fixed: bug 1366. |
| A coordinator's disk takes no write while etcd is lost, and voided views return. | Impossible: `TestAVoidDeedThatEtcdHasLostLeavesTheSameBytesAsNoAnswer`. A record at the branches was not tried. |
| No rotation changes the fleet's hash secret. | Open: bug 1365. A test shows it, and no fix was tried. |
| After `rotate --stolen`, a thief's stamp can stop the answers once. | Open: bug 576. Its entry argues that no fix is possible, but no twin shows that yet. |
| A coordinator whose whole machine is restored trusts a stolen authority, and a thief can make a branch refuse windows. | The first is fixed: bug 1364. The second is open: bug 1370. |
| Answers are `unverified` while each call to etcd takes most of a second. | Fixed: bug 1369. They still can be beyond 1.4 s a call. |
| A trial coordinator's stamp makes the real ones outdated. | Open: bug 576. Its entry argues that no fix is possible, but no twin shows that yet. |
| A lone coordinator's restored backup revives a settled loss. | Ruled out: `TestALoneCoordinatorsBackupRevivesNoAcceptedLoss` passes. |
| `accept-roster` may write off more than its preview listed. | Fixed for the time that a person takes to answer: bug 1373. |
| The one UDP writer waits behind next hops that do not answer ARP. | Fixed: bug 1362. |
| An idle connection takes 50 to 66 bytes a second with headers, and the manual says about 30. | In `link.TestIdleTraffic` each takes 24 up and 31 down. The manual now gives both figures. The difference was not traced. |
| With a share of 0.1 on 128 Kb/s and two dead coordinators, a branch is back only after 4 to 20 s. | Speed, not tried. |
| `verify` passes flipped bits in `stamp`, `birthmark`, and the copies `feeds` and `fleet-settings`. | Fixed: bug 1367. |
| Debian 13's unit of Varnish is taken for the site's own. | Fixed: bug 1306. |
| Shippers of `368bc46` stop with no advice, and `bae4d86b` calls a converted `fleet.db` damaged. | The first is ruled out: on real processes such a shipper stopped with 426, and was told to upgrade. The second is that release's own message. |
| The changelog says that the package copies `branch.pem`. | It no longer says so. |
| A new machine with a shipper never stops owing, or a takeover drops its batches. | The first is fixed: bug 1212. The second showed on real processes, and is fixed: bug 1371. |
| A lost outbox after a move to a spool leaves `not_fed` for good. | Ruled out: the case `lost-outbox-after-move` passes. |
| Varnish's live ring is ignored after a wrong `-n`; a move that is cut short records no gap; a relative `access_log` passes the check of a move. | The first is [ruled out](1270-outcomes-logs.md). The others are fixed: bugs 1274 and 1273. |
| An old coordinator's revocation is missed in an upgrade from `368bc46`. | Fixed: bug 1372. From `bae4d86b` and `4b159d91` it holds. |
| An invitation at such a coordinator; a large outbox on a small disk; renewals while protocols differ; the image under podman. | The first is fixed: bug 1752. The next two are ruled out on real processes. A conversion of 400,000 lines stopped on a full disk and said so, and with room it replayed them all. Branches of `368bc46` and `bae4d86b` went on renewing, and their logs said to upgrade. The image was not tried. |
