# 750. The kernel chooses what runs

## The problem

On [the whole fleet](../../checks/692-the-whole-fleet.md) the coordinator refused questions while it used 1.5 of its two cores.

| Suspect | What that run shows |
| --- | --- |
| the engine's lock | Held for 0.16 s in each second. Not the limit |
| syncs and etcd | They block only the answer that waits |
| stolen time | Up to 12% on its host: as much as half of the gap |
| the pauses between calls | Calls left at 1,500 to 2,500 a second throughout. The port allows 50,000, and 2,400 at the longest stretch |

The stretch grew with how long calls waited for a core, and reached its limit at 100 ms. But that wait was Go's queue of goroutines. A dashboard started twenty plans at once, each on two goroutines, and each of those ran for 10 to 20 ms at a turn.
So a burst of plans stopped the calls, and a round trip later there were no replies to read. That is an inference from the rates: the run has no trace.
Beside it, the reader of packets waited in `poll`, which keeps one of Go's two processors until the runtime takes it back.

## The options

A timer and a round trip over loopback, beside busy goroutines on two cores. Medians:

| | 2 busy | 4 busy |
| --- | --- | --- |
| two processors | 19 ms | 100 ms |
| eight, so that the kernel chooses | 0.12 ms | 0.11 ms |
| and the busy ones at nice 5 | 0.12 ms | 0.15 ms |

So spare processors alone mend the wait of short work. Nice values decide only how full cores are shared: reading replies and urgent plans get most.

We took both, and urgent plans take turns. A plan yields only after 10 ms, since the collector must stop every thread, and a low one on a busy host is slow to stop.
Having plans yield by hand would need a call in every long loop, and would not free a processor that is in a system call.

## What it gains, and costs

| The whole fleet, familiar questions, medians in s | `e7ab563a` | `169161f5`, with many other changes |
| --- | --- | --- |
| from the last reply to the verdict | 0.14 to 0.37, by class | 0.08 |
| outside the engine | 0.17 to 0.31 | 0.11 |

**Alone, we could not show a gain in whole waits.** On the rig, the run without had a median of 2.4 s and the run with 3.3 s, but the host took 1% of the first and 11% of the second.
One run that switched every 7 s had a stalling disk for its first half. In the second, familiar rounds took 1.2 to 2.7 s without and 0.9 to 1.8 with, by each stretch's median.

Go's own scheduling went from 2.3% to 3.0% of the time. A collection's pauses went from under 1 ms to about 5.
Under a quota there are no spare processors, since they would spend it early and then all stand still.
