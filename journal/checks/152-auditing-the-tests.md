# The fifth check: an audit of the tests, and what the check did not see

Someone who wrote none of the code read every change to an old test since `368bc46`, held the interface and the docs against what `lab check` judges, and tried to show earlier claims false on real processes.
No figure in any answer was wrong, and no acknowledged batch was lost.

## The tests that changed

| Test | Verdict |
| --- | --- |
| `TestALinkWithARightRosterDropsNothing`, now `…OnceTested` | **Weaker, and the old one was not wrong.** It fails on 15 of its 27 links, which drop 19 to 105 packets of their first test. The new limit is all that a test offers, so no number of drops can fail it. The property was [traded for speed](../decisions/link/182-a-test-of-half-a-second.md), and stays lost. The test now also demands no drop in the next two hours. |
| the simulated line's `Hasten` | The old model was wrong. Linux's `tbf`, raised from 8 to 800 Kb/s, sent its next packet at the old time and 16 more in 0.16 s. Without `Hasten`, seeds 1003, 1009, 1048, 1066 and 2127 fail again. |
| the simulation's `Connected`, and its hello | As strict: more must be true within the same minute. |
| the key limit's three tests | They follow [a new rule](../decisions/store/170-a-full-branch.md). A refused batch must still change nothing. |
| `TestTheDigestIsAsDocumented` | As strict, for the new digest. |
| the scheduler's transcripts | No input changed. `admission` refuses 3 of its flood where it refused 27, and answers the rest within 5 s. |
| the plan's tests | **Weaker by accident.** With the scouts went the branches' totals, so nearly every test had totals of 0. They are back, and the tests pass. |
| two tests of a missing branch's older report | They tested a rule that [has gone](../decisions/proof/175-the-newest-report.md). Their successors try every order of age. |
| `TestManyHosts`, replaced | Stricter, but for a cut at another host. That is back, and showed that hosts began their faults up to a second late. |

Three tests were [looser than first written](156-tests-that-were-loosened.md). `planning` had floods of 4 and 8 in place of 30. With 30, twenty questions were answered after their budget and none was refused,
which [led to a mend](../decisions/scheduling/201-cores-and-short-waits.md), and the transcript has 30 again. A poll may still take 38 bytes in place of 32 if it tells of a gap, and a life with nightly pauses may still keep a key three days too long. No promise rests on either.

## What the check did not see

| Promised | What would have passed | Now |
| --- | --- | --- |
| A confirmed roster is in force, and outlives a crash | Either of two rosters was allowed at any time, so a coordinator could forget every edit | `roster` |
| A question ends by its deadline | Any wait under two minutes | `deadline` |
| `taken_at` | Any time, although it alone says how old a missing branch's bounds are | in `one-snapshot` |
| `behind` means a loss | Calling any absent branch `behind` | in `missing-listed` |
| An old disk catches up before it answers | [The hole in generations](162-breaking-the-last-changes.md#what-is-left), which one seed had met by chance | the fault `amnesia` |

`amnesia` broke `behind` 113 times in its first run (`--seed 2254 --links 20000kbps/40ms --only amnesia --faults 2 --answers 100`). The [first mend](../decisions/fleet/205-what-an-acceptance-forgives.md) kept that promise and broke `stays-bounded`. The second keeps both.

Our first rule for `behind` was wrong: a branch whose clock is in doubt is called `behind` for a window, as [time.md](../../docs/reference/time.md) says. The rule now applies without a window.

## The runs

Each is `treetop lab check --seed SEED`, on five cores that it shared with other runs. *Fast* is `--links 20000kbps/40ms`; the others have the reference links. *Large* is `--branches 36 --coordinators 3 --hour 12s`.

| Build | Seed | Flags | Faults | Answers | Broken |
| --- | --- | --- | --- | --- | --- |
| `963f43d` | 1516 | large | 1,734 | 1,204 | `available` 3, `recovers` |
| | 15203 | large | 1,369 | 1,355 | `recovers` |
| `37c61ba` | 2254 | fast, only `amnesia` | 12 | 3,979 | |
| | 1622 | fast, rogue | 268 | 1,250 | |
| | 2256 | full, crowds, 2 coordinators, 12 s hour | 302 | 1,170 | |
| | 2257 | fast, rogue, crowds, full, 12 s hour | 225 | 3,983 | |
| | 2258 | rogue, forgetful | 370 | 712 | |
| | 1516 | large | 1,811 | 1,441 | `available` 1, `recovers` |
| `fb7c361` | 1516 | large | 2,014 | 1,182 | `available` 1 |

**`available` is still open on large, slow fleets.** In the first run, three questions with `wait=100ms` were refused for two minutes, which [led to a mend](../decisions/scheduling/201-cores-and-short-waits.md). After it, one more such question had no answer in two minutes.
In the last run a cold question with k = 2, from a client that fails over, had none either, while the three coordinators were killed in turn. The record has only a question's last try, so we could not tell refusals from lost work.
In those two runs over half of the dashboard's answers came after their budget of 20 s, though none after its deadline.

We infer that `recovers` was broken by our own overload. In the first two runs healthy branches fell silent from the minute in which four more fleets were started on the same cores. In the third, a replay ran at 14 batches a second and was 58 short.
The last run had the cores to itself while it recovered, and kept that promise. Two repeats of seed 15203 were stopped unfinished, for a stalled host and for want of cores.

## Planted bugs and mutants

Five bugs are new, 51 in all. With seed 2251 each was built and found, but five only after a miss:

| The bug | Why it was missed | Now |
| --- | --- | --- |
| `exclude` looks only after the prefix | Few filters reach into the prefix. | Every run ends with one that does. |
| A branch's first report is kept | `newest-report` was not once put to the test, probably since each restart of the coordinator excuses it. | Its run only cuts links. |
| A question waits for 71 s | Any pause of the coordinator excused it. | A pause only adds its own length, and its run only cuts links. |
| Views are forgotten; a report outlives an accepted loss | The host stalled, and both runs were stuck. | Unchanged, and found when run again. |

Most show within six faults, so the hunt now tries such a run first.

At `963f43d`, `-mutants 300 -mutant-seed 2252` ([the command](../decisions/proof/110-the-proof-takes-nobodys-word.md)) broke `plan` 300 times, and `plan` and `schedule` in the simulation 300 times, half of each with tiny limits.
Of 27,278 answers that were checked after a break, none was wrong. The control, 120 mutants of the proof, gave 20 that were.

## Earlier claims, on real processes

Two branches, a coordinator, nginx and a shipper ran in a network with IPv6 alone and an MTU of 1,280.

| Claim | What happened |
| --- | --- |
| nginx's stock log gives no made-up hit ratio | It holds, in JSON, tables and CSV. |
| Nothing that a web client sends stops the shipper | It holds for 689 hostile requests. The 100 good ones after them were all counted, and the skipped lines were warned of. |
| `last` does not rest on one wrong clock | It holds. A coordinator that was off by an hour either way, or by ten minutes, refused. |
| A branch recovers from a full disk | It holds, also when killed while full. It took the next batch at once, and the total was exact. |
| A stale NAT mapping | The answer was exact again after 28 s. |
| A missing branch is bounded by its own newest report | **Only on the same keys.** A prefix was answered at `seq` 3, without its largest key, after an answer on all keys had shown `seq` 4. [That was chosen](../decisions/proof/175-the-newest-report.md). |
