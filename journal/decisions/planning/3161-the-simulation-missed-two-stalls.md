# 3161. Two stalls that the simulation missed

**The problem.** `lab sim` gave the rush a p99 of 2.33 s, but two real runs of three had 12 to 13 s. Single links held replies for 14 to 24 s, for "the share".

**Wrong guesses.** We blamed false falls of the rate, and then a lender that was never made. A build that logged both showed no fall at all, and a lender that was ready 18 s after the first survey. So we logged each sender's account and queue whenever a question had waited 3 s.

## Heavy branches without a base

A dozen links of 128 Kb/s each had three to six replies of 25 to 32 KB in their queue, where the mean branch sent 2.5 KB. These were whole reports for wide large questions, and the lender's own reply was often still behind them.

| Tried, in one real run each, on a host whose emulator was 8 to 17 ms late | p99, s | Logged stalls |
| --- | --- | --- |
| as it was, four runs | 12.2 to 17.5 | 48, in the run that logged them |
| the lender is made at the priority of a question | 11.3: the cold start fills the links instead | many |
| **the first survey waits for the links' tests again** | 12.7, from the other stall | none of this kind |
| the same, and the lender waits for every branch | 3.7 | none |

So the earlier survey of [3063](3063-the-catalogue-and-third-rounds.md) is taken out, with the second listing of [3240](3240-the-slowest-first-time-questions.md) that served it. [3441](3441-the-early-survey-again.md) has since put both back. [3162](../../checks/3162-where-the-time-goes.md) has the quiet runs.
We did not find out why it did harm. Our guess is that it leaves slow links too short a listing to show that they are heavy. It had cut a cold start's waits in the simulation, so it is worth another try once that is known.

## A check that books a second test (not ended)

`b0369` has 880 Kb/s in the roster and about 128 on the way up. A minute after its first test, a check of 7.6 KB seemed to outrun that. So it kept 60% of its allowance free for 20 s, in the rush, and the second test then showed 125 Kb/s again.

- In the logged case little of the check had been timed. A check must now be timed as well as quick (`TestACheckThatNothingTimedKeepsNoRoom`).
- **That was not enough.** The same link stalled one later run of six, which had no log. Its first test delivered 24 KB, so it may have a bucket that the check's size does not outlast.
- Never keeping room fails `TestAShortFaultAtTheFirstTestDoesNotLast`, whose link would stay underrated for an hour.
- Not tried: giving the room up once a question has waited a second for it, or a second and larger check before any is kept.
