# A rush is a burst, and the queue took it for a flood

## The problem

On real hosts a rush left familiar small questions waiting 16 s, large ones 25 s, and 34 refused. We traced every packet on the slowest links of a simulated one (600 branches, seed 21).
The way down was the fuller: 139 KB of the 160 that 20 s allow. Of that, 72 KB were names, 10 KB other payload, and the rest headers and copies.
So the links were really full for some seconds. The names have since been shortened. The scheduler made it worse in four ways.

| What it did | Why that hurt | Now |
| --- | --- | --- |
| It shared an asker's part evenly among its jobs. | Everyone shares one token, so small jobs passed a large one until the rush was over. The target is on the worst wait. | An asker's jobs go in order of arrival plus cost. |
| It priced each message with its copy. | A link with a queue sends few copies. The staff's familiar questions seemed to take over half of the links, and were demoted behind ten seconds of backlog. | A link is priced without copies. |
| It priced all work at the share. | An idle link sends its first 64 KB at full rate. Questions were refused at an estimate of 20 s beside others that ended in 8. | Admission counts the links' credit. |
| Every first-time question fetched its own reports. | While one is queued, its view is asked for again: by a crowd, or by a dashboard's next poll. In a cold minute 157 questions were first-time, 82 of them the polls of 36 panels. | One that must queue anyway follows the job that is making its view. |

## Options

400 simulated branches × 100,000 counters, two rushes, seed 21, whose second rush is the heaviest that we have met:

| | First-time small, worst | Large, worst | Refused |
| --- | --- | --- | --- |
| even sharing (600 branches) | 9.8 s | 17.5 s | 0 |
| in order (600 branches) | 12.2 s | 15.3 s | 2 |
| in order | 14.2 s | 16.4 s | 5 |
| and larger groups of light jobs while there is a backlog | 13.3 s | 15.5 s | 5 |
| in order, priced without copies, and following | 13.5 s | 18.0 s | 0 |
| **that, with credit and shorter names** | **11.8 s** | **15.7 s** | **0** |

Larger groups gained 0.8 s in each of three seeds, and cost familiar questions 0.2 s at the 95th percentile. That does not pay for a rule, and it was never committed.
In the first minute of that seed, following cut the questions lost from 40 to 23. Under ten times too many questions the worst admitted wait is now 20.6 s, where it was 15.6 and the budget is 20.

## Wrong guesses

- We suspected the room that a link keeps for brief messages. It held. The slow familiar questions had been demoted: others in the same second took 0.8 s.
- Every repeated first-time question was to follow its leader. That lost only 15, but on an idle coordinator it makes a fourth round trip, which a test of promise 5 caught.
