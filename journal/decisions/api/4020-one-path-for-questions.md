# Decision 4020: one path for every question

**The problem.** Rankings, lookups, traffic, histories, reports, standing questions and the keeper of the totals each had their own code for rights, admission, memory, time and forwarding. Only a ranking had every rule. Bugs 4000 and 4003 to 4012 are each a rule that another kind had missed.

**The design.** Package `question` parses a question once, into a request with all its windows. `Service.serve` checks its rights, sets its deadline and routes it. `admit` gives it its memory and pins. A kind supplies only its parameters, its size and the shape of its answer. The root of `internal/coordinator` went from 6,100 lines to 3,200.

## What a standby forwards

| Option | For | Against |
| --- | --- | --- |
| The text, byte for byte (the first fix of bug 4000) | The active coordinator's clock mends a standby's wrong one. Any two builds can forward. | Two parses must agree for ever, and standing questions needed a route of their own. |
| **The parsed request, in gob** | The request whose rights were checked is the one that is served. | Gob passes over a field that it does not know, so coordinators forward only if a hash of the message's fields agrees. The windows are by the standby's clock. |

JSON would have changed a prefix that is not UTF-8.
The first try failed `TestAWrongCoordinatorCostsARightOneNoWindow`. An active coordinator with a wrong clock used to refuse the text of a right standby, by luck, and now asked the branches with its own time. So it refuses a request from a clock that differs, and the standby answers by itself. A standby whose own clock is wrong now gives 503 for `last`, as a lone coordinator does.

## Admitting a request of many parts

| Option | 500 histories of 48 points, on one link of 128 Kb/s |
| --- | --- |
| Each point by itself, as before | 209 and 302 after 260 s, for 450 to 530 s of processor time |
| The first point to reach the scheduler decides for all | 388 after 242 s, for 319 s. Each refusal still started 48 goroutines and their reads of the store. |
| **The request is decided before its parts start** | all 500 in 137 s, for 46 s. The link needs about as long. |

Letting a request overbook the pins was not built: one with a long wait could then take the pins that are kept for short ones.

## Memory before the work

A ranking still gets room for its answer afterwards, since its size depends on the keys, and hundreds of askers may share one job. Every other kind knows its size from its branches and windows. Together those get half of the budget, since a request that waits for its branches cannot be hung up on.

| Option | 40 askers of histories, where only one fits at a time |
| --- | --- |
| 429 at once, with room kept for the oldest claim | 36 answers in 30 s. The room stood idle while that asker slept through its `Retry-After`. |
| **A short wait in line. Room is kept only for one that was first throughout, and got none** | 183 in 30 s |

At first a request that was larger than the room waited for all of it. One small request with a long wait then kept it out, and the room that was kept for it kept out all others. The table of kinds and conditions found that, in one run of three. A request now counts for at most three quarters of the room.

## One deadline

The request ends at its promised time, 70 s or its `wait` and 40 s, with 503 if the scheduler has not answered. Each asking is told the time spent. Giving every asking a `Due` would keep questions from sharing jobs, so that is set only once the time spent matters.
Using that deadline for repeats after accepted losses failed `TestAcceptedLossesDoNotPutOffAQuestionsEnd`: with `wait=5s` they are held to 15 s, and not 45. They keep the shorter time.

## What it costs

`treetop lab bench --branches 400 --stand-ins 16 --counters 20000 --cores 4 load,for=40s,rush-at=10s,speed=3,analysts=20`, in turn with `b2086de3`. The first pair ran for 50 s. Each run answered every question, and none wrongly.

| Load average of the machine | Build | p50 | p90 | Coordinator's time for an answer |
| --- | --- | --- | --- | --- |
| about 60 | new | 0.94 s | 1.47 s | 89 ms |
| about 60 | old | 0.72 s | 1.31 s | 95 ms |
| 168 | new | 1.87 s | 4.60 s | 101 ms |
| 231 | old | 2.01 s | 3.49 s | 100 ms |
| 325 | new | 2.18 s | 4.71 s | 99 ms |
| 350 | old | 3.28 s | 6.40 s | 92 ms |

Other work kept the machine so busy that the emulator did not keep time, so the waits show nothing either way. The processor time is the same. A forwarded burst was not timed.
