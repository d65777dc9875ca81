# Checking the new design

The planner, the scheduler, the protocol and the link layer were replaced on one day. This is the check by someone who wrote none of them.

## The promises

They are the README's five, and those that [promises.md](../../docs/reference/promises.md) adds: each batch counts once; `certain` rows are in the top k; a branch once counted stays
bounded; snapshots are fresh; a branch with an old or empty disk is left out until it has caught up; windows hold what arrived in them; questions are answered while one
coordinator lives; answers are exact again after the faults. [scheduling.md](../../docs/internals/scheduling.md) adds two that the outside check did not hold: a busy coordinator refuses
within a second, and it keeps to `--memory`. The interface also names `last`, `widen`, `contains`, `exclude`, `suffix`, `depth`, `also` and `not_fed`, which were not built
yet. The five of those parameters that we tried got 400.

## The check missed the new parts

Its six askers each wait for one answer. In three runs, 29 of 2,089 explained answers had shared their rounds, and it could not see a 429. So `--crowds` sends up to 400
questions at once, over more views than are kept whole. In one run with a print in the scheduler, 1,451 calls carried several reads, 704 questions started from a thinned view,
and 142 from names alone. The catalogue's guess opens 1 to 6% of answers on fast links, and almost none on the reference links.

## Runs

All are `treetop lab check`, with the check and each node held to two or three processors, on a machine with more load than cores.

| Flags | Seed | Faults | Answers | 429s | Broken |
| --- | --- | --- | --- | --- | --- |
| `--coordinators 2` | 6982001 | 255 | 1,032 | | none |
| `--rogue` | 774787586 | 193 | 1,069 | | none |
| `--forgetful` | 386562078 | 268 | 1,010 | | none |
| *The first crowds, over few views:* `--coordinators 2` | 476619525 | 237 | 4,585 | 223 | none |
| `--links reference --branches 24`, no kills of coordinators or lost disks | 110548189 | 247 | 2,313 | 1,196 | none |
| `--links reference` | 491415293 | 404 | 4,059 | 3,215 | none |
| `--rogue` | 906766752 | 170 | 4,491 | 0 | none |
| `--forgetful --coordinator-arg=--memory=256` | 32723730 | 216 | 4,181 | 57 | none |
| *`--crowds` as it is:* `--links reference` | 183394877 | 480 | 3,212 | 7,253 | none |
| `--coordinators 2` | 684730764 | 262 | 6,234 | 298 | 84 late refusals, up to 1.4 s |
| `--rogue --forgetful` | 711161123 | 277 | 6,604 | 582 | 34, up to 1.1 s |
| *After the last fix:* `--coordinators 2` | 684730764 | 296 | 6,835 | 336 | **58, up to 1.4 s** |
| `--rogue --forgetful` | 711161123 | 243 | 6,121 | 523 | **49, up to 1.1 s** |

No answer was wrong, and no acknowledged batch was lost.
Seed 684730764 with no limit on processors kept every promise, in 256 faults and 6,185 answers. But it put only 9 refusals to the test, so it shows little about them.

`go test ./internal/lab/sim -v -run Promises -timeout 0 -seed 500000 -answers 1000000 -faults 100000 -branches 200` never ran to its end: it was stopped twice for fixes, and then for lack of time.
Before the fixes it had reached 417,541 answers and 256,580 faults, and found the first defect below. With the stricter test it found the third, within 187,519.
After the last fix it reached 2,750 fleets, 422,023 answers and 256,260 faults, with no breach.

A branch whose reads hang, and more questions than pins, pass their tests in `internal/coordinator`. Sixty views of k=1000 were counted as 51.8 MB, and the heap grew by 48.9 MB.

## What was found

| Seen | Cause | Cure |
| --- | --- | --- |
| A question without a `wait` took 4.6 minutes (seed 502444) | Only the oldest job could go on without memory, and that one might have 15 minutes to go. | The question that must end soonest may too. |
| Jobs were given 66 MB under a limit of 61 (seed 900123, `-branches 100`) | On fast links a first round was sized by what the link could carry: 14 MB for branches of 386 counters. | It is sized by their items, and by the memory. |
| One job was given 195 MB, of 45 for all (seed 500265) | TPUT's last round had no bound for the whole fleet. | It is over budget if its replies would not fit. |
| Refusals came after a second | A job could be refused only once it was planned, and hundreds were planned at once. | Eight are planned at once, and one that is not ready after 0.9 s is admitted. **This was not the whole cause.** |

## Tests that had been changed

| Test | Verdict |
| --- | --- |
| Simulation: memory held to at least 256 MiB | Too loose: 200 small fleets stayed far below that. Restored, and it found two defects. |
| Simulation: jobs end; the last question; `over_budget` | Sound, with two gaps, now closed: the second asking also forgave other reasons, and refusals could go on for 20 minutes. |
| The share as coordinators come and go | The floor had gone from 20% to 15%; the 35% is another test's, unchanged. At 20% it failed once in ten runs, since callers that wait for the way up leave the way down idle. A third caller now fills that way. With the floor at 20%, the least of 50 runs was 22.8%. |
| A full port | Strict enough. Loss is read as up to 0.18%, against a limit of 0.3%, and as 7.5% when overflows are blamed on the links. |
| A burst on the shared socket | Had no successor. `TestABurstLeavesAtThePortsPace` is one. |
| A falling seq | Tested only without upkeep. The usual plan now has a test too. |
| Replies that cannot count; the seq that requests name; a familiar question; `regions` | As strict. Each demands exact values, and the new ones follow from the design. A familiar question is still held to one round. |
| Pins | Stricter: any reply but an exact answer or a 429 fails. Without the limit on pins it does fail. |
| Views counted as 1 to 2 times the heap | The side that matters is exact. It is 1.4 times. |
| `retained` and `mayStartEarly` | They allow only the documented excess, and the figures are still recounted. Two forgetful records also pass without `mayStartEarly`. |
| A repeated reply that is not paged | Was untested. The link and the scheduler each ignore it, and each has a test that fails if that is removed. |

## What is still wrong

- A coordinator that is short of processors, under a flood of new questions, still refuses some after more than a second. The door leaves 0.2 s for all else.
- A later round of a query is not sized by the memory, and the jobs that may not be held up can exceed their part of it.
- A job's memory is estimated from its replies. TPUT's last round also holds about 40 bytes and a key for each branch and survivor, which is not counted.

## The check again, after the last fixes

Someone else repeated it after the store's budget, the limits on a bad branch, and the new deadlines and port booking. Build A is "Take no link for collapsed ...".
B adds "Do not let watches starve a question's list on a very slow link". C adds "Give a doubted branch only the least grace ..." to B.

| Build | `treetop lab check --crowds --answers 6000` | Seed | Faults | Answers | 429s (judged) | Broken |
| --- | --- | --- | --- | --- | --- | --- |
| A | `--coordinators 2` | 344314154 | 293 | 6,516 | 303 (130) | none |
| A | `--rogue --forgetful` | 904232304 | 262 | 6,078 | 115 (1) | none |
| B | `--coordinators 2` | 881427138 | 246 | 6,268 | 275 (117) | none |
| B | `--rogue --forgetful` | 566492809 | 266 | 6,124 | 412 (227) | none |
| C | `--coordinators 2`, with `GOMAXPROCS=3` | 684730764 | 270 | 6,275 | 108 (2) | none |
| C | `--rogue --forgetful` | 50914262 | 274 | 6,283 | 492 (467) | **53 late refusals, up to 6.4 s** |

No answer was wrong, and no acknowledged batch was lost. The late refusals were one event. The coordinator had been paused for 4.3 s under a crowd. In the next six seconds it
gave only 32 replies, and then 288 in one, while the branches went on taking batches. The machine's load was about 360 on 32 cores half a minute later, since three fleets of 2,400 branches had been started beside it by mistake. **The cause was not found**: it may be that load,
or the backlog after a pause. The run was not repeated.

| Build | `go test ./internal/lab/sim -run Promises -seed 900000 -fleets 1000 -branches 200` | Verdict |
| --- | --- | --- |
| A | 146,895 answers, 90,762 faults | **Seed 900833: with all mended, an answer with a wait of ten minutes lacked a branch.** |
| B | 146,782 answers, 90,760 faults | no breach |
| C | 146,844 answers, 90,756 faults | no breach |

In that fleet the way up carries 8 Kb/s. The watches, which have no allowance, fetched keys every few seconds and took all of the share, and lists yield to every other message.
A list of 9 KB never came. Now watches leave a branch alone while its list for a question is overdue, and the list takes 153 s. The watches can still fill such a link.

`go test ./internal/proof ./internal/report -run EachMutation -mutate` caught all 163. These runs test every promise at the head of this page but `--memory`, which only the simulation holds, by the scheduler's own count.
None of them is large enough to spend a store's budget.

Each changed test was judged by breaking the code that it guards.

| Test | Verdict |
| --- | --- |
| Transcripts `deadlines`, `regions`, `port` | The new figures each pin a rule. But they missed 13 of 21 breaks: `throttled` no longer showed a collapsed rate, and nothing showed one grace a minute, a doubted branch in an incomplete answer, urgent calls past an overdue one, the most repairs or the port's bytes. With `doubts` and two more cases they miss one: booking a long reply's acknowledgements. |
| A branch that only says it is working | It failed in build A, rightly. C cures that, with the test unchanged. |
| The share as coordinators come and go | Stricter. Five runs used 23.7 to 48.8%, within limits of 20 and 50. It fails if the share is not divided, or is divided too far. |
| The edge in `TestWholeLives` | As strict: it skips the same two minutes of each hour, at the right place. It fails if the start is five minutes off either way. |
| `tinyLimits` | The model never spent the 2 MiB, so it never evicted by size. Four more runs have 24 KiB. |
| A pin freed while it is read | As strict. It fails if the pin is closed under its reader. |
| A table that failed | It now fails before there is a table. `TestASnapshotLostWhileItIsReadIsNotReported` holds the rule instead. No test sees a lookup that ignores its table's error; racing the two never hit the gap. |
| Prefixes without a closing slash | Right, and its test fails for a wrong search or a wrong climb. |

## The third check

By then the link's packets, the store's format, the planner, the proof, and the rules of admission and deadlines had all changed. Again the checker had written none of them.

The documents promised these things anew. The outside check holds the first two without change, since it recounts every row and times every refusal.

| Promise | Held by |
| --- | --- |
| More rows are `certain`, by counting and weighing; outlines bound missing branches | `certain` and `bounds`, here and in the simulation. In 100 simulated fleets counting ran 8,631 times, and weighing made rows safe 32 times. |
| Refusals are made in one place, at 0.8 s | `refuses-soon`. It was the one promise without a planted bug, and now has one. |
| One asker leaves a core, and time on the links, to the others | `internal/schedule` only. **It was broken in two ways.** |
| Jobs keep within the memory, and one branch within an eighth of it | The simulation. They did, **by leaving out healthy branches**. |
| Older formats are read; forged packets are dropped; a branch may move; long answers come in gzip | Their own packages. |

### What was found

Each has a test that fails without its cure.

| Seen | Cause | Cure |
| --- | --- | --- |
| Refusals after 6.4 s, in the last check | After a stall of over 4 s a coordinator holds questions until its branches have answered. That pause was 4.3 s. The 0.8 s began only after the hold. A test with 276 questions had 64 refused after ten seconds. | A question that has been held is admitted. Only 64 are held, and more are refused at once. |
| `TestAdmittedQuestionsKeepTheirPins` got 429 for a lone question, once in 12 runs at six processes to a core | A new connection has 1/64 of the share until its branch has counted its coordinators. That is 0.13 s of credit, and an asker had to leave 0.5 s. A branch that claimed 64 coordinators would have done the same to a small fleet for good. | The reserve is no more than 8 s of a link's share, and a share that is far below the fleet's is taken for the usual. |
| A flood of familiar questions on one branch of 12: another asker had 1 answer of 10 | The flood was charged a twelfth of what it took of that link. | An asker is charged by the links that it asks about. It has all 10. |
| With plans of 0.3 s, 42 long questions ran at once on a link with room for one. Asked in pairs, 67 did | A question that is being planned, or is following another, at 0.8 s is admitted, and then needs no leave of the links. In a flood every core goes to the oldest question, so nearly all are. | A follower is refused with its leader. An asker whose long question got in without room has no other of that size for 20 s. At most five run. |
| With all mended, 26 of 57 branches were `over_budget` (seed 3101707, `-branches 200`) | A guess expected a million ceilings of a branch with 2,457 items, and memory was set aside for them. | It expects no more than the items allow. |
| All 92 were (seed 3500804, `-branches 100`) | Upkeep had taken the last of the memory, and the question's second round went ahead without any. | A round waits for jobs that are making progress. |
| Some of 83 were (seed 3501066, `-branches 100`) | A list was counted as up to 1 MB a branch, though two pages of 16 KB are unpacked at a time. By that count 2,400 long lists need 2.5 GB, and the default leaves them 2.3. | It is counted by its pages and its link's window. |

The simulation could not find the first: `TestPromises` does not hold questions for readiness. The third and fourth came from reading. We had first blamed the 429 on a link's rate being measured too low; a print at each refusal showed the share.

`lab sim` with `overload=20` on 320 branches, and `overload=10` on `buried`, printed the same figures before and after the first four cures. With `--branches 160 --counters 10000 --seed 7` and 4,000 operators, the small familiar
questions that were answered fell from 68% to 64%, and the small first-time ones rose from 25% to 27%. All of those operators are one asker, whose regional questions now count in full. Measuring everyone's use link by link changed nothing, and was not kept.

### Runs

Build A is "Say only of the writer that there is one", B "Test the rules of admission and deadlines ...", C "Count a list's memory ...", D "Journal the circular wait and the long runs",
and E "Fetch all the ceilings that a proof needs again ...". The machine's load was 14 to 85, on 32 cores.

| Build | `treetop lab check --crowds --answers 6000` | Seed | Faults | Answers | 429s (judged) | Broken |
| --- | --- | --- | --- | --- | --- | --- |
| A | `--coordinators 2` | 792140604 | 300 | 6,358 | 757 (459) | none |
| A | `--rogue --forgetful` | 769600993 | 341 | 6,358 | 1,278 (446) | none |
| D | `--coordinators 2` | 636418467 | 365 | 6,429 | 1,787 (456) | none |
| D | `--rogue --forgetful` | 104613210 | 351 | 6,141 | 1,532 (785) | none |
| E | `--coordinators 2` | 901669378 | 381 | 6,198 | 1,740 (1171) | none |
| E | `--rogue --forgetful` | 875988330 | 319 | 6,166 | 2,469 (473) | none |

| Build | `go test ./internal/lab/sim -run Promises`: `-seed` and `-branches` | Fleets | Answers | Faults | Breaches |
| --- | --- | --- | --- | --- | --- |
| A | 3100000 and 200; 3400000 and 600 (both stopped for the cures); 3200000 and 40 | 7,170 | 997,312 | 565,422 | one fleet |
| B | 3500000 and 100 (stopped likewise) | 2,000 | 286,898 | 128,712 | two fleets |
| C | 3600000 and 200; 3700000 and 60 | 7,168 | 1,000,916 | 482,238 | none |
| D | 3800000 and 150; 3900000 and 200 | 5,099 | 701,960 | 413,509 | none |
| E | 4000000 and 100 | 1,486 | 200,986 | 89,682 | none |

No answer was wrong in any. The 18 planted bugs were found on A, and the new one on C. On A one mutation of the reports went uncaught; on C all 240 of the proof and the reports are caught.
The changes from D to E were run, but read only in haste.

### Tests that had been changed

| Test | Verdict |
| --- | --- |
| Transcripts `admission`, `planning`, `port`, and 1.99 to 2.77 s in `doubts` | Each follows from a rule: the link's real credit, turns on the cores, two packets for a call, one more repair. The last was not in [scheduling.md](../../docs/internals/scheduling.md), and now is. |
| The times and rounds in all the others | They follow from whole ids and better names. First-time questions take up to 0.04 s longer, or 0.3 s in a flood of k=100, and three take a round less. `upkeep` gained the survey for outlines. |
| `doubts`: a fifth for an eighth | **Looser.** It passed with the old limit of a tenth too. It now also shows that an eighth has collapsed. |
| The scheduler's tests as a whole | They missed 7 of 18 breaks: that one, a reply that trickles, everyone's share, the longer burst of familiar questions, the slower refill, the width of a lane, and the port after planning. They now miss none. |
| `TestAQueryTakesOnlyAFewOfTheNamesThatWait` | It allows twice the bytes, since names are whole. It fails if twice as many names are sent, which is what it guards. |
| `TestPromises` draws cores and costs | Stricter: no limit has changed, and work now queues for cores. An old seed no longer gives the same fleet. |
| The oracle; `TestConnectionsThatNeverSayHelloAreLimited` | The same rules, on less memory; and stricter, since the branch must also be blamed. |

### What is still wrong

- A job whose replies really exceed the memory leaves branches out, as documented. `TestPromises` demands an exact last answer even of fleets with 1 MB for each branch, so a long run may yet meet that.
- In a fleet of under 40 branches, one link without credit lets only a few first-time questions run at a time.
- In 48 runs at six processes to a core, the test of the pins got no 429 for a lone question. It failed once, when a starved branch was called silent for 1.5 s.
