# A link's test in half a second

## The problem

A branch's first test sent 192 KB at the roster's rate, or at 512 Kb/s, until the link fell behind. At 128 Kb/s behind a bucket of 64 KB that took about 130 KB of a budget of 160,
because the bucket was refilled while it was slowly emptied. Such links then held up the first questions ([143](../scheduling/143-the-first-minute.md)). On 2,400 real branches a tenth of the results were also over a quarter too low, since busy hosts missed the pace.

## What could be gained

Before building anything, we told the simulated links their rates, and charged them what each design would cost. These were switches in the code, and were not kept.
The figures are the median wait of first-time questions in the first 25 s, for three seeds, and the questions lost of 480:

```
treetop lab sim --branches 300 --counters 10000 --rate 10 --seed N load,operators=400,rushes=0s,for=50s
```

| Design | Medians, s | Lost |
| --- | --- | --- |
| `368bc46` | 11.1, 10.2, 1.7 | 6 |
| No test: every link stays at 128 Kb/s | 16.0, 15.3, 2.3 | 53 |
| The rates for nothing | 2.2, 2.0, 0.7 | 0 |
| That, but a new connection starts as if after a burst | 3.2, 2.6, 1.4 | 0 |
| **A test costs the bucket and 1.5 s of the link** | 5.7, 3.9, 1.3 | 1 |
| That, for rosters of 640 Kb/s or more; the others stay at 128 | 3.9, 5.4, 1.3 | 0 |
| A train of 32 KB; links with buckets over 16 KB stay at 128 | 3.9, 2.3, 1.3 | 0 |

- **Real traffic cannot be the test.** Plans give a link work by the rate that it has shown, so a link at 128 is never sent the 64 KB at once that could show more. And plans need fast links: with none, it is far worse than before.
- **Nothing can tell** a fast link from a slow one with a full bucket until the bucket is empty. So a proof costs at least that.
- **Testing only high rosters** helps at 300 branches. At 2,400, by our count from the lab's distribution, about a dozen of the worst links would still be tested, and a question waits for the worst.
- **A short train** avoids the cost, but a host that stalls for 50 ms can make it show any rate, and the share rests on that. It would also need a second kind of test for the other links.

## What we built

The long test is one burst that is judged at its end. It is so fast that the bucket has no time to refill, and what the link drops costs no share. Late packets catch up, so a busy host still keeps the pace.
A new connection pays for what its branch has counted lately, in place of an assumed burst.

`lab targets --simulate --branches 300 --counters 10000 --rate 10 --length 0.1 ordinary`, with seeds 1 to 6, on the scheduler of `368bc46`:

| | Medians, as above | Worst, s | Lost of 1,221 | The most of any link |
| --- | --- | --- | --- | --- |
| old | 10.7, 7.1, 3.7, 14.5, 13.8, 6.0 | 18 to 23 | 20 | 45.9% |
| new | 6.6, 3.2, 1.6, 5.5, 5.4, 3.1 | 2 to 19 | 11 | 45.1% |

With the scheduler of [145](../scheduling/145-upkeep-that-never-ran.md) and [146](../scheduling/146-a-rush-is-a-burst.md) none is lost, though the medians are 5.8 to 9.9 s, since the first survey no longer yields.
Of 4,800 reference links that were saturated from the start, the busiest carried 48.8%. On 250 real branches that shared 8 cores, results were 0.80 to 1.00 of the true rate, and the lowest were links near 128 that were given 128.

**The price** is that a test now overflows most links for half a second, also when the roster is right. And the package is no smaller.

## What else changed

- **A fall charged the share twice** for the bytes that had shown it, however small it was. It now charges the difference.
- **A changed roster** applies at once. A raised rate first waited for room in the share, but upkeep could take that for good, and `lab check` then timed its rounds at the old rates.
- **A link is tested again** after an hour if it has less than the roster says, and after a minute if the test showed nothing.
- **"Slowed" is a bit in every packet.** As a report it was lost by the very policer that it told of, and a call waited 8 s with no evidence.
- **No message waits for a test** any more. Four further rules for tests on very slow links were built, switched off, and deleted. One of them [had to come back](183-faults-on-the-slowest-links.md#the-check).

We did not make a branch remember its rate across restarts. It would not help a new fleet, and a rate that is remembered needs rules for when to forget it.
