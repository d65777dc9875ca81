# 710. The fifteenth check

The first check of paths, comparisons, rises, the counters of errors, the settings and the census, and of what was redesigned beneath them in the link, the wire, the scheduler, the reports and the store.
Its author wrote none of that code. The runs are those of [the fourteenth](410-the-fourteenth-check.md) and three more. [The patch](381-checker.patch) and [the script](381-run-all) have all that follows.

## What the outside checker has learned

It recounts from its own record of batches, and shares no code with the product. The rules are tested with 16 more lies.

| Claim | What is demanded |
| --- | --- |
| `group=path` (P16) | All the old rules, on keys cut at their first `?`. The traffic now has signed URLs, slashes in queries, and keys that start with `?`. Filters reach into the query. |
| `compare` (P22, P83) | The earlier window is the answer's own, moved and widened no more than it must be. Its batches pass the rules on edges, losses and left-out counters. `before` is recounted, and has no upper bound if some branch has not compared. |
| `sort=rise` (P19, P84) | The rules on totals, bounds, certainty and those that answered, applied to recounted rises. If all answered and none is full, each row's rise is exact. |
| `errors_4xx`, `errors_5xx` (P16, P24, P27) | They are counted like the others. Few keys have them, some have nothing else, and one producer never names them. |
| A full branch (P19, P81) | One more random run has `--key-limit`. Bounds must hold over all lines, named or not, and an answer that does not list it as full is recounted exactly. |
| Settings (P85) | A confirmed change lasts as a roster's does, in every random run. In a new story branches know one coordinator of three. They are told of the others while cut off, paused or unable to write, are wiped and restarted, and are told to hang up. |
| A census (P15) | In a new story 104 branches have 16,000 keys each of their own. Once the metric shows a census, such keys become small everywhere and large in the sum, while branches fail. |

The rules for new things allow just what the documents do. Rises are unbounded while a branch is away or full. An `unproven` branch has answered. Errors may be absent if no batch named them.
The one branch with a limit may be full, for good, and its lower bounds are then not exact. A lost store may lose settings. The limit of 2^50 holds for paths as for groups.

Six short trials came first, with seeds from 71000001. They showed two faults of the new rules: a full branch was expected to become exact, and settings were put on the port, which gives 403. They now go by the command.

## Second reading of the exceptions to P30

The judge now counts each use of an exception, and whether the bound was given all the same. In the run of `a38a14bf` it demanded 5,234 bounds, 801 of them in windows.

| Exception | Used | Needed | Verdict |
| --- | --- | --- | --- |
| A replay in the window | 8 | 8 | Sound. P30 says so. |
| Groups of over 2^49 | 98 | 33 | Sound, and wider than P30, since the pieces cannot be seen from outside. It takes in only `bytes_missed`, so five counters are still checked. |
| An expired edge | 3 | 0, and 1 in a trial | Sound. It is P37's limit to the second. |
| A request that came late | 233 | 1 | Real, but **too wide.** One slowed link excused every later window without a start, though the next timely request mends the recap. It now ends once the branch has been counted 10 s after the fault. |
| A loss heard late | 18 | 0 | P30 allows it, but its cause has still never been shown. The one case in a trial also had a held request. |

## Runs

| Build | S | Load | Passed | Outside: faults, batches, answers |
| --- | --- | --- | --- | --- |
| `a38a14bf` | 71097300 | 20 to 200 on 32 cores | 49 of 53 | 2,103, 177,652 and 37,644 |
| `a4afd03d` | 71138500 | 30 to 230, beside CI | 48 of 53, and the other five once [a rule was mended](#the-second-run) | 2,097, 154,897 and 26,697 |

No run was repeated. None showed a lost batch, or a wrong total or bound. In the first, 7,462 answers were by path, 3,412 by errors, 3,090 compared and 2,699 by rise. Of those 1,406, 968, 189 and 143 were exact.
None of its 2,211 unverified answers lacked a cause, where the fourteenth check had 54 at twice the load.

| | What failed in the first run | Cause | Outcome |
| --- | --- | --- | --- |
| 1 | 71097306, `stays-bounded`: a missing branch had no bound in its two newest windows, in five answers. | Probably a late request: its last snapshot was taken 2.2 s after the question, just after a restart and while its writes failed. | P30 allows a doubted clock, and the known issues now say that lateness is one. The rule has no new exception. |
| 2 | Lab, 71097321, `available`: one question of a client that fails over, with `alpha=0.95`, had no answer after 120 s. | Probably a dear question, begun late. The first 49 s had two lost stores and two killed coordinators, which left 71 s, and P58 allows 70. | Not excused. The lab now records each attempt of such a question. |
| 3 | 71097309 and shipping's 71097330: a branch and a shipper died. | Ours. The shell that had begun the check exited, and the kernel hung up on paused processes. The shipper ended by SIGHUP, and the paused branch within 0.2 s of that shell. | The script warns of it, and a death's record has its signal. |

For finding 1 we first suspected `compare`, which all five answers had. A story with the same restart, failing writes and questions then held one request for 1 s or for 2.3 s, twice each, with the recap's refusals logged.
At 1 s every window was bounded. At 2.3 s the newest one or two were not, and the branch had left their edges out for its clock. Clocks must agree within 2 s here, and within 30 s with a real hour.
A branch could keep the edges that an earlier request had confirmed. That touches the rules on clocks for a rare gain, and was not done.

For finding 2 we suspected a lost wake-up in the new scheduler, and found none by reading. The question is on keys that are all alike, so every branch must list them: 4 s alone, on idle links.
Two runs of the lab then made it every sixth question. Under faults its rounds took up to 69 s, each beginning as the last ended. Eight of 34 askings passed 120 s, each after several failures at headquarters,
and their last attempts had run for 64 s at most. So the symptom needs no fault of the scheduler. The first record cannot prove that it had none.

## The lab's rule for windows

`window-bounded` broke once in the tests, with seed 300548233. The branch had been cut off three times in the 3.3 s before the answer, and pinned a snapshot 2.7 s after its question. The lab's clocks must agree within 1 s.
That fits finding 1, though the record does not show the recap itself. Two trials logged every refused edge, and every window that a record failed to bound. Each of those lacked its edge: two for a doubted clock, and the rest, as far as the logs reach, for a loss or for age.
Of 128 doubted recaps, 53 lacked edges of 5 s before or more, as this one must have.

The rule demanded more than P30. It now waives the bound if, since the branch was counted, a cut or a pause has been lifted, its link or disk was slowed, or it pinned a snapshot later than the tolerance.
In six saved records that leaves 91 of 158 demands. A branch that stays away is held to it as before.

## The second run

Five random runs broke `answered`, in six answers. Each was by rise, with branches away, and said that the top of the others was not proven. Every figure was true: the last row tied with the bound on the rest, or was below it.
The manual and P21 allow that, so the rule was wrong. It now lets a list of rises be unproven only if it is short, or some row fails to beat that bound. The five records pass that judge, and were not made again.

All 33 stories, the lab's four runs, both of shipping and all 52 cases passed. Findings 1 to 3 did not come back.

## Not checked

Dropped parameters at a shipper, sparse columns at full size and a million paths have only their own tests. The census is met by about 25 answers, with one coordinator.
An hour lasts 24 s or more here, so nothing is compared with a day before.
