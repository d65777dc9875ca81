# What each rule of the plan is worth

`plan` had 5,024 lines at `4c62676`, and 4,401 after a first pass. We put a switch on each rule (`98ecaa3`, `TREETOP_PLAN_OFF`), and ran the simulation at `dd5c385` with one rule off at a time.

| Run | `treetop lab sim --seed 113`, with `rushes=0s` |
| --- | --- |
| **O**rdinary | `--branches 160 --counters 30000 --rate 30 --shape morning idle,for=60s load,operators=400,for=5m` |
| **C**ompound | `--branches 240 --counters 30000 --rate 60 --shape compound idle,for=60s load,operators=80,dashboards=0,for=5m` |
| cro**W**ded | the same with 160 branches, `--rate 30` and `--shape crowded` |
| **F**aults | `--branches 200 --counters 30000 --rate 30 idle,for=90s load,operators=400,dashboards=0,faults=0.01,for=4m` |
| **N**ames | real counts of given names at 51 sites, `--rate 2 load,operators=200,for=10m` |

Each is one run of 150 to 1,500 questions on a small fleet, so a difference of one or two questions is chance. A familiar p99 under 0.91 s needs over 99% of those questions to take one round.
Waits are in seconds, and are for small questions. *Lost* means refused or incomplete.

## Kept

| Rule | With it, and without |
| --- | --- |
| guess from the catalogue | O: first-time median 0.67 and 1.34, and 24 lost |
| estimate what the shorter lists hide | O: first-time p90 1.3 and 4.2, and 2 lost |
| watch for newcomers | O: familiar in one round 99.4% and 96.4% |
| name what is near the cut, after a question | the same: O 99.4% and 98.6%, C 99.2% and 90.1%. W: 7 lost |
| split the thresholds anew as τ moves | O: panels' p99 2.3 and 3.3 |
| guess a window from the counts of all time | O: panels' p99 2.3 and 4.1 |
| borrow from a wider view | W: first-time p90 2.1 and 7.4, and 1 lost. Nothing on O |
| send all names anew if that is shorter | C: 15 lost |
| limit the names that only save a round | C: the worst first-time wait 3.9 and 7.2 |
| outlines | F: rows certain, of familiar questions, 97.8% and 79.0% |
| judge again, with closer reports | F: rows certain, of first-time large questions, 86% and 67% |
| list all items under a narrow prefix | first-time median: O 0.67 and 0.79, C 0.79 and 1.26, N 0.61 and 0.97. That is over the tenth that we would give up |
| scouts | C: familiar in one round 99.2% and 94.2%. Nothing on O. They are yet to be judged at full size |

## Deleted

Those that had a switch changed no run by more than chance, unless the table says so. The others were replaced, and the runs repeated.

| Rule | In its place |
| --- | --- |
| try four values of α, each with an estimate of the last round and of the port; price the thresholds | [the same time for every link](112-hard-traffic.md) |
| name doubtful candidates as a precaution | nothing |
| deeper leaders where the catalogue shows many items, or where τ is 1; two estimates of a branch's size | one rule for depths, and one estimate |
| no thresholds where items are few; a limit on how fast they may rise | nothing |
| each counter's deep lists on other links | nothing |
| prefer the newcomers that a view's own branches saw (not switched off alone) | nothing |
| send new names ahead of the next question; refresh single branches | nothing. C's familiar questions in one round fell from 99.2% to 96.7%, for which there is no target |
| learn the size of each branch's differences | a quarter of the values. A rush was unchanged |
| scale a moved window's thresholds by its length | ask for as many ceilings as before, as a new window does. Panels' p99: 2.3 before, 2.0 now |
| bound the last round by the histograms, to quote a wait | quote a list of everything. That is enough, but may be far too much |
| open the names that lack other counters | ask for a report |
| merge lists by ranges of ids; keep the whole fleet's estimates | a map, and a pass over the catalogue. The simulation does not time these |

## Kept, though no run needed them

| Rule | Why |
| --- | --- |
| ask only the branches that lack a report | One forgotten base would have every branch sent all names as whole ids |
| with a round to spare, open only what is likely to survive, and leave the keys | It is what [mends a wrong guess](114-a-guess-that-names-no-winner.md), and at 2,400 branches survivors' keys take one slow link seconds |
| fetch the likely winners' keys in step 2 | Without them an answer that is over budget has no rows |
| fetch new reports if the thresholds are near τ; a few leaders beside a guess | They bound the last round when a guess is far off |
| drop idle names | A view that is in use for a day would fill up |
| a branch under a narrow prefix lists a new item at once | It saved one question in 500 a round on O, where the target allows five |
| the rules against a branch that lies | They serve the tests in `rogue_test.go` |

## The result

**`plan` has 4,056 lines, and our aim of 3,300 is missed.** Some of what went has come back as [what the same runs found](114-a-guess-that-names-no-winner.md). What is left is mostly what the first table needs.
The next to go would be the scouts (250 lines), the lender (120) and the listing of narrow prefixes (80). Even that would leave 3,600. TPUT, which only serves as the yardstick, has 170.
