# Overload on real hosts

## The problem

The simulation met the targets for overload, and real hosts did not: small familiar questions took up to 8.9 s, and a refusal up to 5.9 s ([09](009-one-scheduler.md)).
We ran one scenario on 16 hosts after each group of changes, took profiles of the coordinator, and mended what they showed. Every cause was a resource
that the scheduler did not know of, or an estimate that nothing checked.

2,400 branches × 100,000 counters, 400 operators, and 20 more first-time questions a second for 45 to 50 s. Then 4,000 operators. One run each, on hosts whose speed varies by a factor of two.

| After | Familiar under overload: exact; median, worst | Slowest refusal | 4,000 operators: median, p99 |
| --- | --- | --- | --- |
| nothing (`5e19d5f`, with 10 more a second) | 43%; worst 4.0 s | 3.8 s | 1.37, 2.52 s |
| one rule of refusal, lanes, and [cheaper sums](084-the-coordinators-work.md) (`95fb7da`) | 96%; 0.82, 7.0 s | 1.5 s | 0.77, 1.44 s |
| early collection, credit, and [packets of our own](../link/029-packets-of-our-own.md) (`fff627e`) | **47%; worst 27 s** | 1.0 s | **a third exact** |
| long queues count as overflow, and four readers (`11644bc`) | 100%; 0.83, 2.0 s | 0.96 s | 0.89, 1.17 s |

## Refusing

A question could be refused in three places, each with its own exception for one that had waited too long. Now there is one: at 0.8 s, a question that lacks something is refused, and any other is admitted.
The door had also been looked at, for every waiting question and every branch, each time that a reply came. That was why refusals were late.

Go has no priorities, so eight plans at once left the packets no core. Costly plans now take turns on half of the cores, and a first-time question needs a free one.
That counts planning in admission without knowing what a plan will cost.

We thought of serving the newest question first under overload, so that those admitted would not have spent 0.7 s at the door. We did not build it: it is unfair in a burst that could have been served whole.

## The links' share

We admitted by a token bucket: a burst of 5 s, refilled at the share. But a link counts over a sliding window, and allows 8.2 s in any 20. The bucket allows 11.8 s in the first 20.
So a few seconds into an overload the slow links stopped, and rounds took 12 s. The simulation had not shown it, because it sends no needless repairs.

| Option | Verdict |
| --- | --- |
| A bucket small enough for the window, such as 3 s and 0.22 | By arithmetic, one large question would shut the door at an ordinary load. |
| The link's own credit, and no bucket | It is spent in 8 s, and then everything is refused for 12. |
| **The bucket, refilled by a tenth of the credit each second if that is less, and the credit as a hard limit** | Simulated with 30 more a second: 8.5 first-time answers a second against 9.2, and the same waits. At 400 operators nothing changed. |

Small familiar questions had been exempt altogether. One token with a hundred views then kept half of another's first-time questions out. The exemption now ends when an asker has half of the share.

## The garbage collector

With everything else quiet, a familiar question sometimes spent 0.25 s in the coordinator, and up to a second under overload. The runtime starts a collection as late as the recent rate of allocation
allows. One plan can allocate more than that margin, and then every goroutine that allocates must help, the one that holds the scheduler's lock included.
A higher GOGC would make that rarer and no shorter. So the runtime is given a distant goal, and the coordinator starts each collection itself, at the same size of heap as before.
In the next run, with [less garbage](084-the-coordinators-work.md) too, the worst such time with 400 operators was 45 ms, and in the one after 168. We did not measure the two changes apart.

## A port that delays and does not drop

The new link layer was three times cheaper, and collapsed. Its one reader took about 60,000 packets a second, behind a buffer that held a second of them. We knew a full port only by its losses.
A long queue spaces each link's packets out, so hundreds of links were measured as slow, were charged again at that rate, and had no share left for 20 s.

A port with a deep queue shows the same on one machine: `lab bench --branches 160 --coordinator-port pps=4000,queue=4000`, with the same overload.

| Under overload | Familiar: exact; worst | First-time answers a second | Packets dropped |
| --- | --- | --- | --- |
| QUIC datagrams (`8d4ddba`) | 6% | 0.2 | 155,000 |
| packets of our own | 100%; 3.3 s | 3.3, and many incomplete | 257 |
| **and a delay on a fifth of the links is an overflow** | 100%; 2.1 s | 5.8 | 0 |

The reader could have reported its own backlog, which has no false alarms. But a queue in a switch or a tunnel does the same harm, and only the round trips show that.
Our first version also took a fleet whose roster was wrong for a full port; [a review](../../checks/069-reviewing-the-links-own-packets.md) found that. Four readers cost 17% more for each call than one.

## A restart under load

At 10,000 branches a restarted coordinator was ready in 10 s, and then gave no exact answer for 40 more. Twenty familiar views had no bases, so each moved 70 MB, and all
went at once, because familiar questions needed no leave of the port. Now only those whose reads fit a packet do. Even an admitted question waits its turn there.
And since bookings rest on an estimate, nothing heavy starts while a quarter of the fleet is overdue.
In the next run (`e4dcba1`) it was ready in 7 s and gave an exact answer after 11. It then refused questions for about 10 s, and was back to normal 23 s after it started.

## Deadlines

- A round's patience was that of its farthest link, from the last due time. Each call now has that of its own link. When a region was cut off, the worst familiar wait fell from 1.51 to 1.45 s (simulated).
- A throttled link keeps giving signs of life, and held a familiar question for 5.4 s. Signs now count only if the first came in time. That alone changed nothing in the simulation. The cause there was
  that a link had *collapsed* at a tenth of its rate, while the least that is ever measured is an eighth of the slowest. With a sixth, the worst on 160 real branches was 1.4 and 1.8 s.
- Behind a port of 100 Mb/s, 2 of 416 answers lost healthy branches whose repairs met the same overflow. Questions that are not urgent now allow one more repair, and none did (simulated).

## Wrong guesses

- We expected the scheduler's lock to be the limit. In a profile all of its work was 8% of a core, until overload made one scan of the overdue calls a fifth of a core.
- We expected cheaper calls to make every figure better. They moved the bottleneck to a place that gave no sign of being one.
