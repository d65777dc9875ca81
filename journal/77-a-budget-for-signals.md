# A budget for signals

## The problem

Signals are the small frames that skip the pacer's queue: signs of life, needs, and the answers to needs. With acknowledgements they had the 4% of the share that
urgent calls leave. To see whether that holds, we asked far more of a link than its share allows, and made `TestWaves` report the fullest 20 s of any link.

It did not hold, and on an uplink of 32 Kb/s with 200 open calls **the calls never finished**. Signs of life came too slowly for the coordinator, so it asked after each call.
Each copy of each need drew an answer. The answers filled the link, at three times its share, and since they were charged to the pacer no reply ever had a turn.
[Entry 20](20-loss.md) had met this before and slowed each call's needs, but by the rate of the way *down*, and without counting their copies or answers.

## What changed

Slowing each source of signals by its own formula had failed twice, so they now draw on budgets.

- Needs and their answers share one token bucket at each end: 15% of the share of the slower way. A copy that does not fit is left out, since it will be asked for again.
- One sign of life lists all open calls, and may take 15% too. Each new call used to bring the whole list forward, so its cost grew with the square of the load.
- Urgent calls leave 4% of the budget, and now at least 5 KB. Once they must wait, signals slow to what is left, and an acknowledgement waits 250 ms for company.

The fullest 20 s of the way up, of 100 links (`-simulate -links 100` and the flags shown). The limit is 50%.

| Load | Before | Now |
| --- | --- | --- |
@SIG

`TestSignalsNeitherStarveCallsNorOverrunTheShare` keeps the case.

## Wrong guess

We first only kept more of the budget from urgent calls. At 6 KB that starved them beside two coordinators, and did nothing for the collapse, in which signals took all of the link.
