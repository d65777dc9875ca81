# 1558: Testing `571cdd18` and the mends since

Seven models that had written none of the code tried to break it, on real processes. A find counts once, and only if it repeated and its control passed.

| Part | Losses | Wrong answers | Other promises | Of those, caused by a mend since `4b159d91` |
| --- | --- | --- | --- | --- |
| The core, with records held against the promises | | 3 | | 1 |
| Clients and connectors | 8 | 8 | | 1 |
| The operator's tools | 1 | 5 | 2 | 2 |
| The new mends of headquarters | 1 | 3 | 1 | 3 |
| The new mends of logs and caches | | 8 | 5 | 7 |
| The new mends of the store and of rises | 1 | 5 | 1 | 2 |
| The later mends of logs, caches and headquarters | 2 | 5 | 3 | 8 |
| All 62 | 13 | 37 | 12 | 24 |

That is more than the 32 of check 1070. None was a wrong sum of the batches that an answer named. Over half were in logs and caches, where Treetop infers what a cache does from its settings, processes and lines.
Both testers of those mends stopped after about 12 minutes, so more are likely there. No tester has tried 1214 to 1217, 1273, 1274, 1372, 1373, 1559 or the mends of the last row's finds.

## Second readings

| Changed test | Outcome |
| --- | --- |
| Those of bugs 1072, 1307, 1311, 1500, 1501 and 1550, `TestPrometheusNamesTheShop`, `keys_damage_test.go` and `feeds_takeover_test.go` | As strict. |
| The link's hostile reports, the console's export of a rise, the guess at an origin, and the tests of a wrong move to etcd and of a lost etcd | Each had lost a demand, which is back. |
| `TestARecoveryMakesEveryLostRevocationAgainAndNoOther` | Weaker in one way: it is handed receipts, where its forerunner had only a stamp. A branch of `4b159d91` keeps none. |
| The shipper's random histories | They check as much, but with the new steps they play a third to a half as many rotations. |
| The outside case `no-drop-param-during-import` | It demands `exact` across a day that no log shows. `TestAShipperThatStartsDuringAnImportKeepsNoDroppedParameter` and `TestNoKeyKeepsAParameterThatTheFleetDrops` stand for it. |

## The outside cases

At `1646132d`, 213 of 215 passed, one of them once its container had an `/etc/hosts`. The others are bug 946 and the one above.
At `1bad20eb` the outside checker passed with one coordinator and with three: 396 faults and 9,878 answers.

## Cost

By the method of [1071](1071-what-the-mends-cost.md). Each run answered all 907 questions rightly. Later mends are not covered.

| | `4b159d91` | `6604eb20` |
| --- | --- | --- |
| Median, s | 0.696, 0.711, 0.689 | 0.698, 0.691, 0.698 |
| p99, s | 2.39, 2.40, 2.35 | 2.28, 2.28, 2.30 |
| The coordinator's cores | 0.32, 0.34, 0.31 | 0.34, 0.30, 0.31 |
| Its MB | 513, 561, 443 | 415, 383, 426 |
| Loading the branches, s | 144, 149, 166 | 150, 159, 155 |

## A test that fails on a starved machine

Four copies of `TestPanelsOnRealProcesses` on one core failed twice. Its fleet keeps steps for 24 s, and the panels that were incomplete had waited longer than that. It is unchanged.

## Leads that nobody followed

- A damaged file of heads loses all bounds if the coordinator was killed within 2 s of an answer. Bug 1604 has since mended that, unless the whole file is lost.
- One needless gap came with Squid's own rotation.
- Eight alarms of the outside storm, on P30, P36 and P284, looked harmless but were not reduced.
- Not tried: the moves of Varnish and Squid under faults, and a branch that leaves during a full list.
