# 3600: The promises with overlapping rounds, closures and reports

A model that had written none of the code recorded what clients sent and got back while nodes failed under load. It used `lab check`, the outside checker of [3220](3220-the-promises-with-a-standby.md), and that checker's storm.
Seeds were drawn blind. Each run was made once, but for two that were repeated after their causes were mended. The 32 cores had a load of 40 to 330.

**No acknowledged count was lost unnoticed, no figure was wrong, and no question took over three rounds.** Overlapping rounds broke P30, which is [mended](../bugs/scheduling/3601-a-late-branch-lost-its-bounds.md). One failure of `healthy` is not traced.

## Runs

Rounds overlap only from 400 branches. A build marked * overlaps from 3, without a quarter of them, after 2 ms. Each such run of a checker had 131 to 865 overlaps.
A is `bd50ee9e`, `ad2ee0fd`, `14ed2b35`, `d80a086d`, `34481eaf` and `59b83127`, merged. From `84b79037` on, every build has the mend.

| Build | Run | Seed | Coordinators | Faults | Answers | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| A | `lab check --spaces --sequences` | 809052 | 1 | 573 | 2,683 | passes |
| | `--spaces --no-udp 0.2` | 326558 | 3 | 813 | 1,737 | **fails** (2) |
| | `--closures --proxy` | 844537, 497059 | 1, 3 | 454, 1,527 | 3,536, 929 | **fails** (3); passes |
| | The storm, with an upgrade | 222696, 368081 | 1, 3 | 59, 70 | 1,990, 1,697 | passes; one alarm (4) |
| | The storm, with reports and timed backups | 472226, 634204 | 1, 3 | 71, 64 | 333, 230 | pass |
| A* | `lab check --loss 0.03` | 451600 | 1 | 483 | 5,147 | **fails** (1, 5) |
| | The checker | 977411 | 3 | 81 | 1,238 | **fails** (1) |
| | `lab bench`, 480 stand-ins | 662047 | 1 | 1% | 477 | none wrong; (6) |
| `782ecf4d` | `lab sim`, 480: disjoint, scattered, mixed | 852611, 601357, 328166 | 1 | 1% | 577, 330, 691 | none wrong |
| `782ecf4d`* | `lab check --loss 0.03` | 853775 | 1 | 202 | 1,006 | **fails** (1) |
| `84b79037`* | The checker, again | 977411 | 3 | 89 | 2,282 | passes |
| | `--closures --proxy --spaces` | 192871 | 1 | 368 | 1,189 | **fails** (7) |
| `84b79037` | `--closures --proxy` | 754985 | 3 | 332 | 933 | **fails** (7) |
| | The storm, with reports and timed backups | 530988, 487867 | 1, 3 | 70, 79 | 428, 398 | pass |
| `56bb2653`* | The checker, on slow links | 867808 | 1 | 104 | 534 | passes |
| `3828672e` | `lab check --sequences --spaces --hour 12s` | 961627 | 1 | 714 | 1,255 | passes |
| | `lab bench`, 480 stand-ins, scattered, half with windows | 570739 | 1 | 1% | 472 | none wrong |
| | `test/shipping`, four minutes | 9130 | 1 | 550 | 3,872 | passes (8) |
| `3828672e`* | `--closures --proxy` | 941063 | 3 | 508 | 781 | passes |
| `c9f9b6a5` | The storm, with an upgrade | 334562, 184152 | 1, 3 | 51, 70 | 1,888, 1,650 | pass |
| | The checker | 716238 | 3 | 66 | 2,587 | passes |
| `82417bcf` | `lab check --spaces --no-udp 0.2` | 741336 | 3 | 435 | 614 | passes |
| | The storm, with an upgrade | 440650 | 3 | 67 | 1,509 | passes |
| `82417bcf`* | `--closures --proxy --spaces` | 578270 | 1 | 437 | 885 | passes |
| | The checker | 502022 | 1 | 69 | 1,796 | passes |

The storm's answers include refusals, and its judge no longer objects to the unknown rises that P84 allows. Each upgrade was from `e805e1da`, node by node on its stored data, under load and faults.
Seeds 867808 and 502022 each had one excuse, for a roster change that a lone coordinator lost with its store. One more run (730941) was stopped for (3).
The storm's reports crossed the end of a month, and it restored from timed backups. It did not find bugs 3640 to 3643, which others did.

A and `c9f9b6a5` each passed 41 of the 42 cases on networks, old data, disks and losses. `restore-leaves-roots-files` cannot set up nginx's spool. It installs only the main package, and not nginx's module.

## Failures

1. **P30,** as `stays-bounded` and `window-bounded`: bug 3601.
2. **`recovers`: the disk was starved.** A replay of 1,432 batches had not ended. An acknowledgement took 11 ms at first, and 810 ms by then, at every branch alike. Later runs kept their folders in memory.
3. **`recovers`: the check's first proxy.** Its name for the coordinator went to DNS and was not found, so no branch had UDP. A link then lost long packets beyond the proxy, where a branch cannot shorten them. The name is now one of the hosts file.
4. **A branch was `behind` for 0.2 s** just as a coordinator returned on another disk. It had replayed all. That cost two answers their exactness.
5. **`healthy`, not traced.** One branch was late in 39 of 279 seconds, mostly while it was on TCP with 3% loss, and the disk was starved.
6. **A link showed 58% in 20 s,** while the emulator was up to 3.6 s late. With 34 ms at worst the most was 41%, and in the simulations 35%.
7. **The judge expected closed branches among `sources`.** They are not among an answer's branches. Both records pass the mended rule.
8. **`test/shipping` needs no person,** since `a6793b24`. An earlier run of that seed was spoilt: its shell ended, and the kernel hung up on two of its nodes.

## The second reading of changed tests

| Change | As strict? |
| --- | --- |
| A branch that has always lagged | **Less.** It must now never have kept up, where once was allowed. That follows a change of the rule, and nothing tests the branch that kept up once. |
| Three series are excused from `TestAlertsNameRealSeries` | **Less.** Only one is scraped elsewhere. No test sees `treetop_traffic_per_second` or `treetop_traffic_fetching_link_share` exported under those names. |
| The analysts' benchmark has a fixed seed | For one run, yes. Only `make soak` still explores. |
| A short wait in a full queue has no credit | Yes. With credit every question is served, and the test fails only for having no full queue. |
| The transcript of admission | Yes. The same questions are answered, and sooner. |
| Marks that merge; reverts with memory; Varnish's memory; Squid's gap; the doctor | Yes. Each waits for an event, and an exact answer still fails the first at once. |
| Spoilt outlines, their mutations, the surveys' sizes, the fullest trace | Yes. The one case that went cannot be said in the new coding. |
| The judge of traffic; zones and midnights; the busy fallback | Stricter. |
| Tests newly run alone; planted bugs that were quoted anew | Yes. The latter were only seen to apply. |

## Not checked

Personal data, zones, real proxies under faults, a successor's share, power cuts, and fleets of over 480.
