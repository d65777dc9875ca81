# 3063. Why first-time questions took another round

We printed each survivor of the benchmark's first-time questions beside its estimate (`lab sim --stand-ins 48`, 2,400 branches, seed 770113).

| Cause | How we knew | What we did |
| --- | --- | --- |
| **The catalogue was shallow until after the rush.** | Its deep lists came with the full outlines, one counter at a time. That took 42 s for the first, so the second had none 70 s after the start. | The fastest tenth of the links are surveyed by themselves, for both counters at once. Both are ready after 25 to 33 s. |
| Two counters filled the same few links | The second counter's first catalogue came 1.4 s after the first's. On real links ten panels started without it. | Odd counters have their deepest lists on other links. On real links both now come in the same half second. |
| The deepest lists spent their time for keys on items that shorter ones have | by reading | The shortest of the deep lists are asked first. |
| **Two losers shared a fingerprint.** | A survivor was two items, at 0.39 and 0.15 of τ. Among 1,000 items near a top 1,000's cut and 4,000 below them, 24 bits give that a chance of a quarter. | A candidate counts with what has been seen of others under its fingerprint. |
| One huge object was most of a branch's bytes under a prefix | Shared items came out at 0.6 to 1.9 of their totals in one question, since a list's weight was its total. | The eight largest items count only as the ninth does. |
| A region's item was on only one or two lists | It was estimated at half of its total. | A second round names from 0.78 of the cut. A guess still misses some. |

Third rounds were 2 of 535 questions at first, 8 once [fewer names](3061-which-names-and-how-long.md) were sent, and then none. A real run had none among 716.
We did not run these changes one by one. The deep lists turned the top 500 under `/img/2/` and the top 1,000 under `/static/` into guesses.

## What is left

- A guess near the catalogue's reach takes two rounds, as leaders would. The worst opened 120 survivors, for 1.3 KB.
- A short window by bytes has winners that no count of all time shows. One such panel in six takes a second round.
- A deeper catalogue is bounded by the fastest links' share: a list of 50,000 takes 13 s in the background.

## The first survey

[3161](3161-the-simulation-missed-two-stalls.md) took this early survey out again, after real stalls. [3441](3441-the-early-survey-again.md) has their cause, and puts it back.

On real links the tests of 2,400 rates took 8 s, and the survey waited for them and then took 3.5 s. Every question until then took two rounds, and a dashboard that opened then took over 3 s.
We first thought that an earlier survey would only wait for the slow links' tests. But most untested links are waiting for their turn, and answer at once.
So the first survey of a large fleet now starts when an eighth of the links are tested, and takes the others for slow. Later surveys still wait.

| Simulated from a cold start, questions from 5 s after connecting, for 16 s | The survey begins | Over 2.5 s, of 81 | Worst |
| --- | --- | --- | --- |
| it waits for the tests | 9.1 s after connecting | 42 | 17.3 s |
| it waits for a quarter of them | 4.1 s | 12 | 6.5 s |

We did not run the limit of an eighth, nor either on real links. Until its second survey, a fast link that was untested has listed 200 items and 40 keys.

## Following another job

A first-time question waited for any job that was making its view, and then took a round of its own. So a top 200 behind a top 500 took 3.4 to 3.6 s, and two of the three waits over 2.5 s on seed 690100 were such.
A job that takes under 0.5 s of a slow link's share now goes alone, unless the other is long, the queue is full, or it is the third of a crowd. That top 200 then took 1.9 s, and 3 KB more each way.

## The whole

With the same day's changes to values, the link and the scheduler. The first column has only bytes as multiples. Runs end at 72 s, after the rush.

| Seed | Before: p99; worst; over 2.5 s | Since | The coordinator's core-seconds |
| --- | --- | --- | --- |
| 770113, which we tuned on | 10.1; 14.1; 24 | 2.36; 2.97; 2 | 92.8 to 95.5 |
| 690100, without the last two changes | 2.68; 3.8; 12 | 2.26; 3.5; 3 | 91.1 to 90.0 |
| `drifting`, 100 branches, 110 s | 1.72; 2.4; 0 | 1.47; 2.5; 1 | 6.9 to 7.2 |
| `compound`, 100 branches, 110 s, seed 4101 | 19.0; 24.0; 87 | 21.2; 31.3; 111 | 8.1 to 8.3 |
| the same, seed 4102 | 11.7; 19.8; 43, one of them lost | 9.5; 21.3; 45 | about the same |

**`compound` is worse on one seed.** Its waits are those of a cold start, which fetches 50 KB of ceilings for a view, and it gets no lender.
Two builds in between gave p99s of 16.5 and 24.5 s on that seed, so one run cannot tell whether these changes are to blame.
