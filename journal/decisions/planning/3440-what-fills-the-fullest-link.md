# 3440. What fills the fullest link

## The problem

The fullest slow link carried 137 to 148 KB up in 20 s, of the 153 that it may. The aim for a rush was 80.

All figures are from `lab sim`, each run once, and no answer was wrong. *Stand-ins* is the benchmark's rush of 2,400 links, up to 72 s.

## The figure was not the rush's

On seeds 770113, 783217 and 690100 alike, that window was a link's first rate test: 84 to 87 KB of padding, and then the cold start. And parity takes what is spare, so a lighter rush only gets more of it.
The trace now picks the window that *needs* the most, which leaves out tests, parity and copies.

| KB up in the rush, before | 770113: mean; fullest | 783217 | 690100 | 770113 with `spread=1.2`¹ |
| --- | --- | --- | --- | --- |
| values | 17; 26 | 14; 20 | 11; 24 | 14; 38 |
| ceilings | 15; 16 | 18; 19 | 16; 15 | 12; 9 |
| leaders, lists and keys | 13; 14 | 8; 10 | 14; 14 | 15; 16 |
| the survey's outline | 15; 22 | 18; 22 | 22; 22 | 22; 22 |
| all messages, with envelopes and syndromes: median; fullest | 79; 91 | 74; 81 | 74; 86 | 74; 96 |
| headers, on a mean link | 16 | 16 | 16 | 16 |
| parity and copies, on a mean link | 28 | 16 | 27 | 26 |

¹ Branches differ far more. This run had the first change below.

## What each change gained

| Change | On a slow link |
| --- | --- |
| **A branch's part of a prefix is the fleet's, unless its list differs beyond chance.** A list of 200 seldom has a narrow prefix at all, and its branch was then taken for seven times smaller there. It got too low a threshold, and sent all the ceilings that it might: 1.4 to 2.5 KB for a top 100. | Ceilings fell from 15.3 to 12.0 KB, and from 16.4 to 11.8 on the fullest. More questions now try a guess, so lists rose by 1.5 KB and leaders fell by 1. |
| **An outline's directories are deflated.** | 19.9 KB down became 2.2. The lab's names are made of few words, so real ones will gain less. |
| **An outline's ceilings and levels are codes.** | 22.3 KB up became 17.7 by requests, and 19.9 by bytes. A fingerprint alone is 23 bits of the 32. |
| **A slow link's outlines are 20 s apart.** | With short directories, two had come in one window: 43 KB. |
| [An unlisted branch sends few ceilings](../../bugs/scheduling/3442-an-unlisted-branch-sent-32-kb.md), and [the lender is kept whole and fresh](../../bugs/scheduling/3443-a-lender-from-half-way-through-a-load.md). | Nothing in the simulation, which has neither case. Each was 30 KB a question in a real run. |

## A window's first report has cells

On the whole fleet, 39 panels of two new dashboards set the p99. A window's first report is asked for by its number of ceilings, since nobody knows its threshold, so it had no cap for cells.
The cap is now relative to the threshold that the branch takes. These runs are stand-ins with that fleet's seed, 990622, and `--loading 40s`, up to 30 s.

| | Windows' ceilings up a slow link, KB | First polls' median, s | Over 2.5 s, of 166 | Later polls with a second round, of 58 |
| --- | --- | --- | --- | --- |
| no cells | 10.2 | 2.61 | 27 | 0 |
| a cap as far up as for all time | 5.0 | 2.16 | 7 | 3 |
| **a level lower** | 5.3 | 2.13 | 5 | 1 |

## The whole

The later runs also have that day's overlapping rounds, and [the early survey](3441-the-early-survey-again.md). Only the first has the cells above.

| | KB up in 20 s, before: mean | Since: mean; fullest | Of which needed | p99, s |
| --- | --- | --- | --- | --- |
| stand-ins, 770113 | 116 | 98; 99 | 69; 86 | 3.37 to 2.19 |
| stand-ins, 690100, before outlines were kept apart | 107 | 97; 106 | 83; 104 | 2.89 to 2.17 |
| 60 branches of 5M counters, 783217 | 97 | 100; 114 | 88; 109 | 2.48 and 2.48 |

**So the aim of 80 KB is missed.** A link needs about 80 for its questions, and 20 more if an outline falls in the same window. In the first row most outlines fell outside it, which is partly luck.
A small fleet gains nothing: its slow links send 9 to 30 KB of keys, and their outlines came earlier.

On 100 branches, with the first three changes and the two fixes, `drifting` had p99s of 1.47 and 2.08 s on seeds 4101 and 4102, where it had had 1.42 and 2.20.
`compound` had 24 and 11 s with every answer useful, where it had had 34 s and lacking answers. But 127 and 29 of its waits were over 2.5 s, where 99 and 31 had been.

## What was not built

| | Why not |
| --- | --- |
| One table of values for all views | All values together are 17 KB on a mean link, and 26 on the fullest. Half are first values, mostly of items that no other view has named. We reckon on 6 KB, for a rewrite of bases. |
| Borrowing a base that saves only a twentieth, not 15% | We ran it, and the rush's large questions were as before. |
| Fewer names for slow links | They have over half of the thresholds' sum, so a loser that they do not name still survives from 0.8 of τ. We reckon on a fifth fewer names, and 0.2 s of a top 1,000, against more second rounds. |
| Short ids in leaders and lists | A slow link's leaders are 200 B a question, unless it lists all its items. A third of the questions that began with leaders ended with them, which needs whole ids. |
| No guess under a prefix that is far beyond the catalogue's reach | Such guesses took two rounds, as leaders would, and two in the rush opened over 150 survivors. That is 3 KB, and the rule would cost traffic without shared keys a round. |
| Half as deep an outline on slow links | It is the one large part that no question needs: 10 KB. But it bounds the very branches that are likeliest to be away, and we did not measure what rows would lose. |

## Wrong guesses

We expected a heavy branch's values to fill its link. It sends only 10 to 25 KB more than a mean one. What had stalled real links were two plans that went wrong, by 30 KB at a time.
