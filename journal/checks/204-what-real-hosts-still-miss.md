# What real hosts still miss

[The results](../../docs/results/README.md) have the figures of `1476d9d`. We read the rounds of every slow question in those runs, and in one of `a1b8919` with seed 61.
Nothing below was traced on the hosts themselves, so each cause is an inference.

| Miss | What the slow questions have in common | Next |
| --- | --- | --- |
| ordinary: first-time small 9.2 s, and 5.2 s with seed 61 | All that took over 3 s came in the first 80 s, behind a dashboard's first poll or three large questions. The worst spent 6 of its 9 s in the queue. | See below. |
| ordinary: familiar small 1.4 and 1.8 s | With seed 61, seven of the ten slowest waited for branches of one host. A simulation of that seed's first 110 s, which charges nothing for a branch's work, had 0.95 s at worst. | Fewer branches on a host would show whether this is the lab's. |
| panels: 3.4 s | One of the four dashboards took 1.9 to 2.7 s at every poll, and the others about 1.1 s. It has the most five-minute windows, and polls 0.7 s after another. | The branches' processors were the cause. [Journal 250](../decisions/scheduling/250-a-poll-and-its-garbage.md) halves their work, and has not been measured on real hosts. |
| faults: familiar small 4.6 s | Six of the nine slowest were on a few regions, and waited for one branch. A healthy-looking branch is waited for while the answer could be exact, and a silent one for 2 to 3 s. | That is [the principle](../decisions/scheduling/140-one-queue-and-evidence.md), and the price of exact answers. |
| overload: 6.5% of the admitted were incomplete, after 50 s | The queue drained far slower than its costs said. Nearly every round waited for one host, and later for another, while the links had room. | A job's cost leaves out the branches' processors. Admission should go by how fast the queue is really draining. |
| hard traffic: 55 and 74% exact | A dashboard opened on a cold catalogue, and needed over 180 KB of the average branch in its first poll. Later polls fetched whole reports again, of 25 to 49 KB. | The filter of [journal 178](../decisions/planning/178-what-hard-traffic-costs.md), which is not built. |

The last two rows have something in common with [journal 241](../decisions/scheduling/241-two-minutes-without-an-answer.md). When costs are too low, the queue holds more than a budget of real work. Jobs then start at their last turn, all together, and
their rounds end at the deadline with healthy branches missing.

## Letting a question pass a dashboard

A dashboard's panels and an operator's question usually have one token, so the question waits behind all the panels. We made a job fall due after the cost of all that its asker had sent in the half second before it (`13523be`).
A later question then passes most of a dashboard.

| 200 simulated branches from a cold start: the worst first-time small wait, in seconds | Seed 21 | 22 | 61 | 81 | 91 |
| --- | --- | --- | --- | --- | --- |
| as it is | 1.6 | 1.5 | 2.7 | 1.5 | 1.9 |
| with that rule | 1.9 | 1.5 | 2.6 | 2.0 | 2.7 |

It gained nothing, and was removed. But none of these runs had the 9 s of the real one, so it was not tried on the case that it was made for.
