# 760. A straggler is judged by what its link has carried

## The problem

With 1% of [the whole fleet](../../checks/692-the-whole-fleet.md) failing, answers waited for faulty branches, and four healthy ones were `late` in 19 to 28 answers each.
[491](491-waiting-when-incomplete.md) gave a straggler the time that all reads for its link were *planned* to take. That is too little if a reply is longer than planned, or waits in the coordinator to be read.
It is too much in a rush, where the sum grows as fast as time passes. We found the first by reading the code, and the second in traces.

**692's "288 of 449 rounds" shows less than it seems to.** `waited_for` named the last in the roster of those that were given up, even one that had cost no wait. It now names the last that answered or was worth waiting for.

## The design

The link measures a call's **lag**: the time that is not explained by its usual round trip, the bytes that really came, its share or the branch's work. The scheduler's own account of each link is gone.

| Step | Found by |
| --- | --- |
| Lag replaces the estimate. Evidence needs no grace on top, and a lapse covers 2 s in place of one question | a throttled link that used up its twenty lapses in a second of a rush |
| Only those with no time for a repair count against the one in a thousand | two faults at once, which each then got that time |
| A rate that has fallen by half explains nothing. For 20 s after a fault, a branch gets only a grace | 2,400 stand-ins, where one throttled link ended 186 questions' rounds, and flapping ones owed whole reports |
| The usual round trip, not the present one. Watches count as answers until the first lapse | a congested link; a fault that began with a coordinator's first questions |

## Results

Simulated: 1,040 branches of 1,000 counters, 1.2% failing and 0.5% dead, 400 operators, a dashboard and a rush, for 100 s on two cores. A run has about 500 questions, so a class's p99 is its worst or next worst.
Plans also became cheaper between the first and the last build. The steps were not measured alone, except the first.

| p99, s | All | Familiar small | The same in the rush | Familiar panels | Most answers that lack one healthy branch |
| --- | --- | --- | --- | --- | --- |
| seed 11, before | 3.48 | 3.45 | 2.83 | 3.28 | 2 |
| the first step | 2.60 | 2.60 | 2.32 | 1.20 | 0 |
| seed 12, before | 3.56 | 3.66 | 2.76 | 1.59 | 2 |
| three steps | 3.56 | 3.66 | 1.97 | 1.30 | 0 |
| all four, of which the last was made for this seed | 1.93 | 1.61 | 1.53 | 1.29 | 1 |
| seed 13, which was new, before | 2.62 | 1.69 | 2.08 | 2.94 | 0 |
| all four | 2.01 | 1.05 | 1.71 | 1.74 | 0 |

No answer was wrong. **The target of 1.4 s is still missed,** and such small branches flatter the links. On seed 13 the first-time small questions got worse, from 2.2 to 2.8 s.
A question on a few regions can often still be exact, and then waits 2.7 s for a slowed or silent branch, as it should.

A healthy link that is full of our own bytes has no lag, so it is waited for however long those take.

## What the whole fleet then showed

A run of `169161f5`, which had the first three steps, gave 251 incomplete answers of 1,843 with all branches up. 692 had two. They came in two spells, and lacked up to 31 slow links on many hosts.
`treetop_link_troubled` was 1,265 in one spell and 588 at the start of the other, and under 60 in every other sample. The host counted no dropped packet, and **we do not know what troubled those links.**

Lag drops nobody from an answer that can be exact. So the first branch must have seemed slowed, silent or overworked, and the short rounds point to slowed. The link excuses that only while a third of all links are in trouble.
The answer was then incomplete anyway, and lag let it go without up to a fiftieth. That part was this design's fault.

Now lag leaves out at most one more than a thousandth, and evidence that arises while a tenth of the links are in trouble is doubted.

| 200 simulated branches lose packets for 10 s, in which 57 questions come | Incomplete answers | Absences | Worst wait, s |
| --- | --- | --- | --- |
| 10% are lost: before; after | 1; 0 | 1; 0 | 6.4; 6.4 |
| 25% | 16; 7 | 27; 14 | 12.0; 14.3 |

**The whole fleet has not confirmed this.** The cost is that if a tenth of it really fails at once, questions can wait 10 s for those branches, during the first 40 s. The table of the last section is from before this change. With it, seed 13 has 2.29, 1.05, 1.41, 1.74 and 0.
