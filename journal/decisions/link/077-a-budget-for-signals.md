# A budget for signals

## The problem

Signals are the small frames that skip the pacer's queue: signs of life, needs, and the answers to needs. With acknowledgements they had the 4% of the share that
urgent calls leave. To see whether that holds, we asked far more of a link than its share allows, and made `TestWaves` report the fullest 20 s of any link.

It did not hold, and on an uplink of 32 Kb/s with 200 open calls **the calls never finished**. Signs of life came too slowly for the coordinator, so it asked after each call.
Each copy of each need drew an answer. The answers filled the link, at three times its share, and since they were charged to the pacer no reply ever had a turn.
[Entry 20](020-loss.md) had met this before and slowed each call's needs, but by the rate of the way *down*, and without counting their copies or answers.

## What changed

Slowing each source of signals by its own formula had failed twice, so they now draw on budgets.

- Needs and their answers share one token bucket at each end: 15% of the share of the slower way. A copy that does not fit is left out, since it will be asked for again.
- One sign of life lists all open calls, and may take 15% too. Each new call used to bring the whole list forward, so its cost grew with the square of the load.
- Urgent calls leave 4% of the budget, and now at least 5 KB. Once they must wait, signals slow to what is left, and an acknowledgement waits 250 ms for company.

The fullest 20 s of the way up, of 100 links (`-simulate -links 100` and the flags shown). The limit is 50%.

| Load | Before | Now |
| --- | --- | --- |
| 20 small calls a second: `-waves 400 -every 50ms -warm 0s` | 55.4% | 49.8% |
| 10 a second, with bursts of loss: `-waves 200 -every 100ms -loss 0.01 -burst 3` | 56.0% | 49.3% |
| 5 heavy calls a second, slow uplinks: `-waves 80 -heavy -every 200ms -loss 0.01 -uplink 0.25` | never finished | 48.5% |
| 10 small calls a second, slow uplinks: `-waves 200 -every 100ms -warm 0s -uplink 0.25` | never finished | **50.3%** |

The two runs that never finished were stopped after ten minutes, and had the larger reserve but nothing else. **The last row is a miss**, on links of 32 Kb/s that are asked from their first moment for
several times their share.
The price is that a call whose link has spent even the urgent part of its share shows signs of life rarely: in the first row, 1% of calls showed none within two round trips and 200 ms.

`TestSignalsNeitherStarveCallsNorOverrunTheShare` keeps the case.

## Wrong guesses

We first only kept more of the budget from urgent calls. That did nothing for the collapse, in which signals took all of the link.
And while the share was spent, the old formula put a call's next need off by two minutes, so one lost reply took 87 s. With the bucket it can be capped at 5 s.
