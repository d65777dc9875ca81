# 3220: The promises with a standby, rough values and TCP

A model that had written none of the code recorded what clients sent and got back while nodes failed under load. It used the outside checker of [2960](2960-the-promises-of-0.3.0.md), that checker's storm, and `lab check`.
Seeds were drawn blind, and each run was made once, but for two seeds that were repeated after a mend of the check. The 32 cores had a load of 20 to 115, and in the first minute of build A the nodes had idle priority.

**In 28 runs, with 4,479 faults and 39,694 answers, no acknowledged count was lost unnoticed, and no figure was wrong.** Forwarding broke P30 and P55, and both are mended. One 503 is not traced.

## Runs

| Build | Is |
| --- | --- |
| A | `003c4e72`, `dd68691c` and `c2baff6a`, merged |
| B | `5e6fdd5b` and `c5438234` |
| C | `5e6fdd5b`, `4824664d`, `ce474e21`, `87013b8b`, `8df5b63d`, `cd915723`, `349cb3fd` and `52f70bbe` |
| D | C, `eeba997d` and `b8e9269b` |
| E | `568713f2`, which has `d1c4b0bc` |

| Build | Run | Seed | Coordinators | Faults | Answers | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| A | The checker | 421923 | 1 | 111 | 2,619 | passes |
| | | 379468 | 3 | 167 | 1,676 | **fails** (1, 2) |
| | with slow links | 609119 | 3 | 241 | 482 | **fails** (2) |
| | The storm, with an upgrade | 570500, 321757 | 1, 3 | 66, 82 | 3,970, 2,697 | alarms on rises only |
| | `lab check --no-udp 0.25` | 165031 | 3 | 653 | 457 | passes |
| | on fast links | 690856 | 2 | 457 | 1,877 | passes |
| B | `lab check`, only firewalls | 374014 | 1 | 8 | 1,017 | passes |
| | only the mirror, kills, cuts and blind starts | 156270 | 3 | 188 | 2,445 | passes |
| | with `--sequences` | 982042 | 1 | 179 | 927 | passes |
| | The storm, with the branches upgraded first | 535224 | 3 | 93 | 2,606 | alarms on rises only |
| C | The checker | 377386 | 3 | 141 | 2,304 | passes |
| | with 36 branches on slow links | 304304 | 1 | 105 | 516 | passes |
| | The storm, with an upgrade | 677740 | 3 | 88 | 2,493 | alarms on rises only |
| | `lab check --sequences --no-udp 0.25` | 431043 | 3 | 422 | 825 | **fails** (3, 4, 5) |
| | `--no-udp 0.2 --small-mtu 0.2` | 689628 | 1 | 145 | 527 | **fails** (3) |
| | `TestFleetKeepsItsPromises` | 825614900, 133187990 | 2 | 215, 112 | 433, 415 | **both fail** (3). A third was stopped for that |
| D | The checker, with `-memory-keys 40` | 818379 | 1 | 89 | 2,315 | passes |
| | with slow links | 472863 | 3 | 223 | 408 | passes |
| | The storm, with the branches upgraded first | 689742 | 1 | 57 | 2,757 | alarms on rises only |
| | `lab check`, only firewalls and a split mirror | 239576 | 2 | 12 | 397 | **fails** (4) |
| | `TestFleetKeepsItsPromises` | 958301443 | 2 | 146 | 440 | passes |
| E | The checker | 599108 | 3 | 106 | 1,214 | passes |
| | The storm, with an upgrade | 632673 | 1 | 46 | 2,145 | alarms on rises only |
| | `lab check`, the seeds of (4); the second for half as many answers | 239576, 431043 | 2, 3 | 13, 226 | 376, 398 | pass |
| | `TestFleetKeepsItsPromises` | 731942484 | 2 | 88 | 958 | passes |

Each upgrade was from `e805e1da`, node by node on its stored data, while the load and faults went on. The alarms on rises are those of 2960, which P84 allows. Seeds 421923 and 818379 lost a roster change with a lone coordinator's store, as the documents allow.
Of 72 black-box cases A passed 71; the other expects Squid's tunnels not to count, and is outdated. D passed the 13 on networks and losses. `sim.TestPromises` passed 300 fleets from seed 7310000, with 46,644 answers, just after `0dcd120b`.

## Failures

1. **A healthy standby passed on an unverified history** (P55). It had forwarded the question to a coordinator that was cut off from etcd, and looked for `unverified` only outside the points. Mended by `4824664d`.
2. **The outside judge predates forwarding.** It objected to a counted branch that was cut off from the coordinator asked. With a cut from one of several no longer taken for silence, both records pass that rule. Builds C to E were judged so.
3. **`lab check` did not know the two series of closed branches.** It now expects both to be 0. The records then pass that rule.
4. **`three-rounds`, by the clock.** Each round took one round trip, and the rest was the queue of the coordinator that answered. The trials restart their coordinator to empty that queue, but it now forwarded to one that had stayed up. They now restart all. No limit changed. Both runs had a branch on TCP, which may have added to the queue, and both repeats met a lighter load.
5. **`available`.** An accepted loss withdrew a standing answer, and a reader waited 31 s for the new one and got 503. Why the asking took so long is **not traced**.

Before the runs, a fixed story showed that **forwarding broke P30**: a URL that had counted a missing branch gave no upper bound once a coordinator with a new disk was active. `dd68691c` mends that, and P31.

## The second reading of changed tests

| Change | As strict? |
| --- | --- |
| `lab check` judged by `Treetop-Answered-By` | **No:** it hid that break of P30. P30, P31, P42 and P49 are now also held to the coordinator asked. A wrong clock is still excused by the one that answers. |
| 30 s of excuse after a firewall | Half. It is the manual's figure, but no rule failed a branch that stayed away. The new rule `falls-back` does. It needs 30 s without other faults, so it came up only with `--only`: 556 times in the first two such runs, and held. |
| The simulation forwards every question | **No:** nothing had several coordinators ask at once any more. `OutOfTouch` restores that in `TestPromises` and the test of bursts. |
| Three tests keep a coordinator from forwarding | Yes. Without that, the answers are right too, but another's. |
| No race detector in `plan`, `proof`, `repair` and `protocol` | Yes: neither they nor their tests start a goroutine. The scheduler, which calls them from several, meets it at its quick size, lanes included. |
| Tests newly marked heavy | **Slightly less.** Most meet the detector only at their quick size. The scheduler's slow tests, three of the simulation, `TestEveryFigureIsMeasured`, `TestFailureThenPowerLossWithATail` and one in `test/e2e` never do. Left so. |
| Fixed seeds | For one run, yes. But only `make soak` still explores. The store's and the oracle's passed a fresh seed at their quick size. |
| The console's click | **Slightly less.** It fails if the click never lands, but no longer if a redrawing swallows one. Left so. |
| The test of lag as evidence, in `57c61e51` | **Less:** three branches lag where two did, and two now count as evidence. It follows a change of the rule. |
| `losePower`, the store's renamings, failover, Squid's stop, the mutation tables | Yes, or stricter. |
| `enrol`'s test of going back | As strict as a new protocol allows: the lines must still count in the end. |
| The roster's upgrade from format 1; a mistyped command | What went was of a deleted feature. `tpo` now suggests `try` before `top`, and the test has another typo. |
| The lab's links, stand-ins, traffic and questions | None is kinder. Firewalls and partial replies are new cases with their own random numbers or switches. |

## Where the manual says less than the list

P302 to P315 were added. One promise was reworded: P33 now lets the fleet's `min-coverage` give exit code 0, so a script that passes no flag can get 0 from an incomplete answer.

| Promise | What the manual now allows |
| --- | --- |
| P17, P18 | A closed branch that counts while it is cut off is left out of an exact answer. The answer names it. |
| P29 | A standby may ask again after a forwarded answer, and `rounds` counts only the last asking. |
| P30, P31 | They hold of the URL again, but the bounds may be looser after a takeover. |
| P59 | A start may wait 30 s for the mirror, which is all of that promise's time. |
| P65, P298 | Squid may lose a request that begins during its stop. |
| The brief's fourth | An answer that is incomplete anyway may leave out a reachable branch that lags, and one healthy branch in a thousand. It lists them as `late`. |

## Not checked

Closures, `try`, real proxies, the loss of the data centre, new defaults, the rate test and a link's share have only their authors' tests, and the network cases. No run counted how many values were rough, and no fleet had over 36 branches.
`test/shipping`, the package, power cuts and the planted bugs were not run.
