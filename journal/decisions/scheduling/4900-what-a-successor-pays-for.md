# 4900. What a successor pays for, and why an answer still takes over 100 ms

## The problem

After a takeover a coordinator's cores are full, so each millisecond of its work lengthens the waits. An answer at 2,400 branches takes 150 to 220 ms of them. The aim was 100, and the floor is about 20 ([3750](3750-memory-is-touched-ahead.md)).
**The aim is missed.** Three steps take a few percent off, and more where there are many mirrored views or missing branches. No run showed a shorter wait.

## Where the time goes

These are shares of `935504bb`'s profiles, on virtual Xeon cores of 2.8 GHz in a busy host. The emulator kept time only in the last column.

| % | A rush, 2,400 stand-ins | A successor's first 45 s, 3,000 | Its worst 15 s, 1,200 on one core |
| --- | --- | --- | --- |
| the link; the kernel | 16; 10 | 13; 7 | 8; 6 |
| reading reports | 16 | 17 | 19 |
| shorthand | 10 | 8 | 8 |
| plans, proofs and surveys | 12 | 8 | 16 |
| under the scheduler's lock | 10 | 9 | 11 |
| marks, sessions and polls | 9 | 7 | 6 |
| the collector | 4 | 10 | 15 |
| the mirror | | 8 | 0 |
| saving; HTTP | 3; 2 | 3; 3 | 4; 4 |

The release before it, `b2086de3`, had the same shares in the last column, so nothing new is to blame.
Waiting for prefetches is the largest single function, with 6 to 9%. On this host a line of memory takes 30 ns even when it is asked for ahead, and a first line 125.

## What was done

| Step | Measure | Before | After |
| --- | --- | --- | --- |
| **Mirrored bases are cut from a slab,** with their ceilings. Each was three or four objects | a collection beside 240,000 of them, ms (`BenchmarkMirroredViews`) | 256 | **66** |
| | reading one view of 2,400, ms; MB of garbage | 20; 16 | 11; 10 |
| | the collector in a successor's worst 15 s, two pairs, s | 1.18, 2.19 | 1.04, 1.64 |
| **A missing branch's pieces are merged.** Each ceiling was searched for in its own list three times, and then all were sorted | one branch's hour from twelve outlines, ms (`BenchmarkBound`) | 2.1 | **0.5** |
| | the same, when the outlines must first be read | 4.0 | 2.2 |
| | random pieces of 3,000 to 8,000 ceilings: one; twelve, ms | 1.4; 19 | 0.3; 5.5 |
| **A reply's claim is read into its room,** a request's lingering pins skip protobuf, and a selection's texts are shared through a table | objects a call (`BenchmarkShorthand`) | 12 | 4 |
| | those three in a whole run's profile, % | 1.7 | 0.9 |

- **The slab gains less in a run than in its benchmark.** In a burst most live objects belong to the jobs: each read is two, and has a call and a reply. The whole fleet's successor held 2.8 GB of bases ([3910](../proof/3910-peaks-beside-missing-branches.md)), and these runs about 1.
- **It also has a cost.** A view that is halved now copies the bases that it keeps, under the scheduler's lock. That was 1% of one burst.
- **Pieces were 4.7% of one burst and 13% of its garbage, but next to nothing in four others.** We did not find why those differed. Pieces are added up for each missing branch, in each question that its last report does not serve. So with 24 away, such a question's plan should be up to 40 ms shorter. That is reckoned, and no whole run has this step.
  The bounds are the same: 100,000 random sums equalled the old code's, and `pieces_test.go` compares them with a plain search. A simulation of 24 branches with a quarter failing gave the same report with both.

These are whole runs of a takeover in a rush, with 1,200 stand-ins, one core and 3.2 GB. The pair ran side by side and lost time. The others ran alone, and kept it. No answer was wrong.

| Refused of about 440; ms an answer | `b2086de3` | `935504bb` | With the first and the last step |
| --- | --- | --- | --- |
| seed 346482, a pair | | 105; 99 | 91; 90 |
| seed 615207 | 7; 73 | 27; 78 | 29; 78 |
| that seed's first phase, with no kill | 0; 153 | 0; 131 | 0; 148 |

The last row shows the noise between runs, which is more than these steps gain. We did not find why `935504bb` refused more than the release. It was not for dearer answers.

## What lost

| Tried | Result |
| --- | --- |
| profile-guided optimisation, for the fourth time, on the benchmarks of differences and shorthand | 5.9, 7.0 and 5.9 µs became 7.8, 7.8 and 6.3. Shorthand's 4.9, 6.2 and 5.4 became 5.6, 5.7 and 6.3 |
| prefetching into the second or third level of cache, in the hope of more lines at once | the same up to 512 bytes, and a fifth slower beyond |
| reading a code from one word, with no branch on its kind | 6 to 19% of an outline's codes, which are 1% of the work |
| prefetching the reports that are being mirrored | 0.1 to 0.2 µs of about 0.7 for each. Most of the mirror's cost is TLS and the kernel |
| packing leaders' values in the workspace | nothing |

## What was weighed, and not built

Each figure is the most that the step could gain, reckoned from the profiles.

| Step | % | Why not |
| --- | --- | --- |
| mirroring differences in place of reports | 4 to 7 | The sender would have to know which bases the standby has dropped, and could skip no job |
| progress and claims as lists | 3 | They are stored, at both ends |
| changing packed values in place | 2 | The digest is of the unpacked values |
| vector instructions for packing, sums and witnesses | 2 | It is assembly for two processors |
| no templates for reads on fast links | 1 | It costs bytes |
| all ceilings in slabs | 1 | About two reports in five keep their base's, and would copy them |

## What stands in the way

In the first column an answer had 2,100 reads and 1,190 calls, and a call's own cost is about half of the work. Fewer calls cost waits while cores are free ([3301](3301-fewer-calls-and-other-cuts.md)), and full cores already make them fewer.
With warm caches a difference of 300 names still takes 6 to 11 µs here, and a call's shorthand 4. All the steps of the last table together would leave over four fifths.
We had guessed that garbage or one slow function would give a tenth. Only the missing branches' pieces were far from their limit, and only one profile showed them.
