# 1558: Testing `571cdd18` and the mends since

Six models that had written none of the code tried to break it, on real processes. A find counts once, and only if it repeated and its control passed.

| Part | Losses | Wrong answers | Other promises | Of those, caused by a mend since `4b159d91` |
| --- | --- | --- | --- | --- |
| The core, with records held against the promises | | 3 | | 1 |
| Clients and connectors | 8 | 8 | | 1 |
| The operator's tools | 1 | 5 | 2 | 2 |
| The new mends of headquarters | 1 | 3 | 1 | 3 |
| The new mends of logs and caches | | 8 | 5 | 7 |
| The new mends of the store and of rises | 1 | 5 | 1 | 2 |
| All 52 | 11 | 32 | 9 | 16 |

That is more than the 32 of check 1070. None was a wrong sum of the batches that an answer named. Over half were in logs and caches, where Treetop infers what a cache does from its settings, processes and lines.
The tester of those mends stopped after 12 minutes, so more are likely there. The mends of the last three rows' finds have had no tester of their own.

## Second readings

| Changed test | Outcome |
| --- | --- |
| Those of bugs 1072, 1500 and 1550, `keys_damage_test.go` and `feeds_takeover_test.go` | As strict. |
| The link's hostile reports, the console's export of a rise, the guess at an origin, and the tests of a wrong move to etcd and of a lost etcd | Each had lost a demand, which is back. |
| `TestARecoveryMakesEveryLostRevocationAgainAndNoOther` | Weaker in one way: it is handed receipts, where its forerunner had only a stamp. A branch of `4b159d91` keeps none. |
| The outside case `no-drop-param-during-import` | It demands `exact` across a day that no log shows. `TestAShipperThatStartsDuringAnImportKeepsNoDroppedParameter` and `TestNoKeyKeepsAParameterThatTheFleetDrops` stand for it. |

## A test that fails on a starved machine

Four copies of `TestPanelsOnRealProcesses` on one core failed twice. Its fleet keeps steps for 24 s, and the panels that were incomplete had waited longer than that. It is unchanged.

## Leads that nobody followed

- A damaged file of heads loses all bounds if the coordinator was killed within 2 s of an answer.
- One needless gap came with Squid's own rotation.
- Eight alarms of the outside storm, on P30, P36 and P284, looked harmless but were not reduced.
- Not tried: the moves of Varnish and Squid under faults, and a branch that leaves during a full list.
