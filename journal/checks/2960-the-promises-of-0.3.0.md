# 2960: The promises of 0.3.0

A model that had written none of the code recorded what clients sent and got back while nodes failed under load. It used an outside checker, that checker's storm, and `lab check`.
The seeds were drawn blind, and each run was made once. All shared 8 busy cores, beside a full run of the tests.

**No acknowledged count was lost unnoticed, and no figure was wrong.** But the note `removed` can be wrong, and one run broke `available`.

## Runs

| Build | Run | Seed | Coordinators | Faults | Answers | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `017cfefe` | The checker | 594942 | 1 | 72 | 2,575 | passes |
| | | 594943 | 3 | 140 | 1,457 | passes |
| | with slow links | 594944 | 3 | 252 | 250 | breaks `available` 7 times |
| | with a move to etcd | 594945 | 1, then 3 | 83 | 2,554 | passes; one roster change went with a lost store |
| | with `-memory-keys 40` | 594946 | 1 | 100 | 2,043 | passes |
| | 31 runs of its stories | 594942 | 1 and 3 | 326 | 2,360 | pass |
| | The story `move-new-first` | | 3 | | | ends in its set-up, as [check 2003](2003-a-move-that-needs-no-refusal.md) explains |
| | The storm | 594947, 594948 | 1, 3 | 52, 57 | 1,625, 1,169 | alarms on rises only |
| | with an upgrade from `e805e1da` | 594954, 594956 | 1, 3 | 61, 94 | 2,296, 1,867 | the same |
| | `lab check` | 594949, 594952 | 1, 3 | 280, 367 | 1,200, 272 | passes |
| | with `--sequences` | 594951, 594950 | 1, 3 | 132, 362 | 508, 302 | passes |
| `645328a6` | The storm, with that upgrade | 594963 | 3 | 52 | 1,088 | alarms on rises only |
| | `lab check --only wrong-clock,kill,pause` | 594962 | 3 | 127 | 382 | passes |
| | `test/shipping`, with 2.7 million lines | 594964 | 1 | 229 | 3,102 | passes |
| `e805e1da` | The checker, with slow links | 594944 | 3 | 251 | 346 | breaks `no-hang` 4 times, and `not-starved` |

In an upgrade, the nodes were restarted one by one on their stored data while the load and faults went on. Older copies and backups could be put back afterwards.
By hand, an outbox of `4b159d91` waited at another branch, and then mended its own branch's wiped disk with no flag ([2941](../bugs/shipper/2941-an-outbox-that-nobody-named.md)).

## The new notes

The outside judges predate `written_off` and `removed`, so the model wrote rules for them. These are the cases in the records of `017cfefe`. A case is one branch in one answer.

| Rule | Cases | Broken |
| --- | --- | --- |
| A branch whose accepted loss or gap lies in the window is in `written_off`, and the times cover it | 15,905, of which 5,899 while it was away | 0 |
| A branch is there only after an `accept-loss` | 23,505 | 0 |
| A branch that had counted and is left out is in `removed` | 2,829 | 34 |
| A branch that the answer covers is not in `removed` | 105,129 | 104 |

## Failures

- **`removed` is from the wrong roster.** All 138 cases overlap a change of the roster. The list is made from the roster at the question's end, and the counts from that at its start. So an exact answer can lack a branch that was just put back and not name it, or name one that it counts. Its figures are right for its `roster_version`.
- **Large questions got 503 after 69 s.** They had k of 400 or 1,000 on slow links, with a loss accepted about every 10 s. Acceptances have a question asked again, and [2760](../bugs/fleet/2760-accepted-losses-held-a-question.md) gave all its askings one deadline. With that seed `e805e1da` took up to 160 s instead. An incomplete answer at the deadline would satisfy both rules.
- **The storm's alarms** are for a branch that is `behind` in a ranking by rise, since it began to count, or left the counter out, after the earlier window's start. P84 says so. The first kind also showed on `e805e1da`, before each upgrade.

## Where the manual says less than the list

No promise was reworded. P293 to P301 were added.

| Promise | What the manual now allows |
| --- | --- |
| P29 | A question that an accepted loss voids is asked again, and `rounds` counts only the last asking. |
| P46, P60 | After a store goes back over 16 million of a branch's batches, that branch needs `accept-loss`, though nothing is lost. |
| P65, P298 | [Open bug 2886](../bugs/shipper/2886-a-loss-while-squid-stops-is-unseen.md), and what no witness sees. |
| P67 | A visitor can make lines wait for a flag, through a header that is not quoted in a format that is not declared. |
| P77 | The upgrade needs a person. Until the set-up is run again, nginx's counters are partly counted, and a bypass of Squid's that was accepted is a gap. |

## Not checked

Real caches and their spools, layouts, imports, the console, the command line's output, power cuts, retention, security, a link's share and large fleets. Nor were the mends 2940 and 2942, but for wrong clocks in the lab.

The fault in `removed` has since been mended ([2764](../bugs/api/2764-a-removed-shop-lowered-past-totals.md)). The refusals are in the known issues.

## After the last fixes

The same model made nine more runs on `97d2026e`, with one coordinator and with three, and with the upgrade: 1,299 faults and 12,262 answers, and no loss or wrong figure.
`removed` was right in all 57,422 cases, of which 11,462 overlapped an edit, and `written_off` in all 12,230. Three runs lost a roster change with a lone coordinator's store, as the documents allow.
The storm raised one alarm of another kind, for the report of an earlier machine whose revocation had never been confirmed. The run on slow links had another seed, so it does not clear 594944.
