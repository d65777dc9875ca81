# Scouts: naming the winners before they have been counted

## The problem

The first adaptive plan (`10aaae9`) took three rounds on `mixed`, and about 3.5 s at 2,400 branches. `--explain` showed why. After
round 1, τ was 200 G. After round 3 it was 417 G. Round 2 had named 178 items, and 121 fingerprints still survived. The names were wrong.

On `mixed` a branch's top 100 holds only about 33 chain-wide items. The chain-wide item of rank 80 leads at very few branches, so
its partial sum is a small part of its total. A regional item is visible at all its 50 branches, and takes its place on the roll.
A low τ also means low thresholds, so round 2 moved more ceilings than the true τ needed.

## Options

1. **Name more.** 1,000 names are 16 KB, a whole second on the slowest link. That is more than the round it would save. Not built.
2. **A deeper first round on every fast link.** The arithmetic that we started from tried this: 2.55 s fell to 2.24 s, still in three
   rounds. Deeper lists raise the lower bounds, but those still count only a part of the fleet.
3. **Use the deep lists as a sample.** Only a proof needs lower bounds. Choosing names needs a guess. One branch in twelve, the
   fastest, sends up to 8k leaders in the time that the slowest takes over k. Scale their sums by the share of traffic that they hold.

We built the third (`6f8d031`). An item's estimate is its sum at the scouts, scaled, and cut by 1/√(holders) so that an item seen at one
scout gets nothing. The guess of τ also sets the allowance: the thresholds may sum to α times the *likely* τ, as long as that is below
the proven one. A bad guess costs a third round and nothing else.

## Measured

One fleet of 2,400 × 100,000 on `mixed`, with only the coordinator restarted in between. Other work was using about 12 of the 32 cores.

| First-time, k = 100 | Rounds | Wait |
| --- | --- | --- |
| by bytes, without scouts | leaders 0.90, reports 1.65, survivors 0.99 | 3.71 s, and again 3.89 s |
| by bytes, with | leaders 0.93, reports 1.05 | **2.04 s** |
| by requests, without | leaders 0.92, reports 1.39, survivors 0.94 | 3.44 s |
| by requests, with | leaders 0.95, reports 1.05, one key 0.21 | **2.27 s** |

A mean branch moved 18 KB of messages before. On `drifting`, which is `mixed` with newcomers, it now moves 9 to 10 KB.
[03](003-first-time.md) has every shape. On `disjoint` and `buried` scouts find nothing and waste their bytes: the winners of `buried` are
below even a scout's depth.

## A wrong guess

We first took round 2's 1.65 s for a fault of the link layer, since the model gave it 0.95 s. Timing each branch showed the *median*
branch 0.7 s late, fast links included. The whole wave was too heavy for the machine, so the cure was to ask for less.
