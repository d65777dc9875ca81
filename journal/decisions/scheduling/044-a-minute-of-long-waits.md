# A minute of long waits: more slow branches than "a few"

## The problem

From outside, one run with faults on 190 branches made most whole-fleet questions wait 8 to 30 s for a minute. We had neither its faults nor its logs.
So what follows is a cause that gives that picture. It is not proof that that run had it.

## What did not do it

All on 190 branches and the nodes of `dc36fe0`, for one to three minutes each.

| Guess | Whole-fleet questions over 8 s |
| --- | --- |
| 2 to 4% of the branches killed, paused or cut off; or slowed; or lossy and congested; also on `disjoint` | none |
| 2% throttled | 7 of 307 |
| One worst link falls to a third or a quarter, just above what makes it a straggler, and runs out of its share (our favourite) | none |
| Twelve branches are killed and return at once, and have every view to report anew | 1 or 2 of about 140, up to 25 s |
| Disks hang | first-time questions only, 30 s each ([entry 43](../lab/043-faults.md)) |
| Eight branches, two of them on the worst link, are slowed for 30 s | 11 of 132, up to 19 s |

The last was the hint: four slowed branches cost nothing, and eight cost much. `dc36fe0` has two rules about "a thirty-second of the fleet", which here is five.

## What does

Six regions, 24 branches with six of the worst links among them, slow down for a minute. The first phase only makes some views familiar.

```
treetop lab bench --binary OLD --branches 190 --counters 50000 --rate 30 --settle 3s \
    load,operators=160,for=25s,incidents=0s,speed=2 \
    load,operators=160,for=80s,limit=45s,incidents=60s,slow=r00/r04/r12/r20/r32/r40,return=60s
```

To test the cause we changed each rule from a thirty-second to a quarter, in builds that were not kept. These are the whole-fleet questions of that minute,
one run each. The emulator kept time, and no answer was wrong.

| Fault | Nodes | Familiar: over 8 s | Median, longest | First-time: over 8 s | Median, longest |
| --- | --- | --- | --- | --- | --- |
| `slow`, 4 branches | `dc36fe0` | 0 of 55 | 0.7, 3.9 s | 0 of 13 | 1.6, 2.4 s |
| `slow`, 24 branches | `dc36fe0` | **42 of 54** | 10.3, 31.4 s | **14 of 14** | 21.4, 31.4 s |
| the same, `--seed 2` | `dc36fe0` | **47 of 68** | 16.4, 30.2 s | **13 of 13** | 26.5, 34.2 s |
| `slow`, 24 branches | `isFew` changed | 31 of 54 | 8.9, 30.0 s | 12 of 14 | 12.9, 22.3 s |
| `slow`, 24 branches | `paceOf` changed | 0 of 55 | 0.7, 4.7 s | 0 of 13 | 1.5, 2.0 s |
| `throttle`, 24 branches | `dc36fe0` | **52 of 53** | 30.0, 32.0 s | **15 of 15** | 31.6, 35.4 s |
| `throttle`, 24 branches | both changed | 1 of 55 | 1.8, 9.2 s | 0 of 13 | 2.9, 6.7 s |

## The cause

The engine waits for a branch for as long as it shows signs of work, up to 30 s. Every exception to that holds only while the bad branches are few (`engine/deadline.go`):

- `paceOf` calls a round trip long only if it is far beyond that of all but a thirty-second of the fleet. Once seven branches of 190 are slow, theirs is the fleet's pace.
- A link with little rate left is still called overdue. But an overdue call is given up only when the round has lasted twice as long as it took to thin out (`isThin`, `isFew`).
  While more than five calls are open it never thins, and the cutoffs for familiar questions do not apply either.

A link of 8 or 16 Kb/s cannot carry the questions that arrive. Each new one is sent to it all the same and queues behind the last, so the waits grow to the limit.
Many of the answers are then incomplete anyway. Under `throttle`, some also listed 183 of the 190 branches as `over_budget`: a few links' cost lost the healthy ones too.

## What follows

Both rules guard against a slow *coordinator*, by assuming that what strikes many branches is at this end. A region breaks that assumption, and a quarter would only move the edge.
A call's expected time should come from what its link normally does, not from the other calls of the round. Whether the coordinator is slow should be measured there.
And a link that cannot carry the load should not be sent more of it. The engine is unchanged here; `lab search` now draws these faults, to test what replaces it.
