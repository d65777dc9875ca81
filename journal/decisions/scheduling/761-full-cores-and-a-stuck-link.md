# 761. Full cores, a stuck link, and taking over in a rush

[692](../../checks/692-the-whole-fleet.md) has the problems. The runs here are [471](471-calls-wait-for-the-cores.md)'s scaled model: 24 branches of 20,000 counters on two cores, for 110 s with one rush.
Figures pool seeds 690100, 2 and 3, which have 1,868 questions. Like designs differ by a tenth. No answer was wrong.

## Admitted jobs stood for 50 s

Light jobs gave way to one that was past its budget only if they took half of the *links*. On full cores they take little of those, and all of the calls. Now they give way in either case.
A light job also waits for an earlier one on its view that is behind, so more questions share it.

| With costs at which the cores are always full | Refused | Incomplete | p99, s | Worst | Panels, p99 |
| --- | --- | --- | --- | --- | --- |
| before | 157 | 3 | 46 | 69 | 19 |
| giving way, and admission by how fast the queue drains on full cores | 219 | 0 | 24 | 37 | 21 |
| and waiting for the view, and credit for waking late (`8cb4b066`) | 139 | 0 | 26 | 36 | 25 |
| **that without the new admission,** and with fewer watches | 198 | 0 | 22 | 36 | 22 |

At half those costs the new admission refused four that would have been in time, so it went. Light questions pay for the others' shorter waits, and more may be refused.

## No pacing makes up for the cores

The real process used 1.5 of two cores. We guessed that the pauses between calls were to blame, since the wait for a core shows an overload a round trip late.
So we paced calls by the processor time that they had really taken (`f32da1a7`).

| With costs at which only a rush fills the cores | Median, s | p99 |
| --- | --- | --- |
| **by the wait for a core** | 1.92 | 9.2 |
| by processor time | 2.28 | 14.1 |
| that, with the best of eight settings | 2.15 | 9.8 |
| no pacing, which refuses 102 | 2.5 to 4.3 | 20 to 25 |

Each of these alone moved the p99 by under a tenth, and was not kept: a quarter of the watches, holding first-time reads for a headway, half the longest headway, and starting jobs at 3 or 8 s of backlog.
Calls are a third of the work there, and no rule saved a fifth of them.

A late wake now counts towards the pauses, which the simulation cannot show. `f86e77f5` sampled the wait for a core between calls too (6.7 to 6.0 s, on six seeds).
Reading a view once in a headway, in place of two, gained nothing. A later run of the whole fleet had questions on one region queue for 10 to 20 s behind work for the cores, so those now pass it. Only a test shows that gain.

A fifth of the stretch looked a little better in the simulation. Two runs on the stand-ins had a p99 of 21 and 23 s with it, against 4.4 s in one without. The host was a third slower in those two, so that proves little. It was not kept.
A fourth run, with the usual stretch and the new sampling, also had 23 s while a tenth of its time was stolen. A last pair had a median of 3.7 s and a p99 of 15.9 with the sampling, and 1.9 and 14.5 without, while 12 and 7% were stolen.
Noise could explain all of that, but no real run has favoured the sampling, so it was removed.

## One link stopped the queue

A job kept its cost until its last reply, though costs leave out the slowest fiftieth of the links. So twenty jobs that waited for one link let no other start.
Such a job now counts as nothing until it is past its budget. Questions that include the link still wait for it.

**Why that real link stalled is not known.** Simulated, it does not. But another stalled for 12 s as the second coordinator took over in a rush. Its policer's bucket spoils every long test,
so it was tested again and again, and the third test took 38% of its window. A later long test now waits for a pause in the questions, for up to an hour. The cost is that a link which was rated too low may stay so for that much longer.

## Recovering in a rush

These have 50 branches of 50,000 counters, and cores to spare. The three seeds are apart.

| Refused; the worst wait, s | Before | After |
| --- | --- | --- |
| the first of two coordinators is killed | 14, 2, 10; 14, 12, 13 | 1, 0, 0; 15, 14, 13 |
| one branch after another is killed for up to 4 s | none; 7, 8, 11 | none; 8, 10, 9 |
| a third of the branches return at once | none; 16, 14, 12 | none; 15, 15, 10 |

The coordinator that took over had learned no price, and guessed 25 bytes a row where about 6 were needed. With a catalogue it now guesses 10, which alone cut its refusals from 18 to 1.
With nothing failing, that raised the pooled p99 from 5.5 to 6.3 s, and cut the worst from 9.5 to 8.8. The last two rows are from before that change.

**The worst waits did not fall.** Each view must be fetched anew, and the slowest links run out of their share. Starting more jobs while links have credit made the p99 worse (5.5 to 6.7 s), and lowering a job's cost to its first plan's changed nothing.
Counting credit in admission (`02a805d3`) cut the refusals only to 14, and let a first burst on slow branches end `late`. Fewer bytes for a lost base would come next.

## The open bugs

540, 222, 51, 124 and 224 were read again, and stay open. Their tests ask for more than the link has (540), than the core has (222) or than the disk still knows (224), or for what another test forbids (124).
Shorter turns in a crowd would move the edge of 51, and hang up on honest readers.
