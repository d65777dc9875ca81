# Traffic as a few parameters

## The problem

Run from outside, Treetop took 25 to 30 s on traffic that the lab could not make. [Our seven shapes](045-workload.md) all had
a Zipf exponent of 0.8, counters a day old, and two even levels of directories. We had tuned the plan on them, and then measured it on them.

## The choice

There is one generator with thirteen parameters, and a shape is a preset's name with any changes: `disjoint,skew=0.5,age=10m`.
That text is what a `Spec` holds, so hosts can compare it, a report can print it, and a [search](081-searching-for-bad-cases.md) can hand it back
as a command. A flag for each parameter would have added a dozen to five commands.

- **Any exponent.** 0.8 had been chosen because its inverse is a fifth power. A draw now costs a logarithm and an exponential, and a live row
  with its key and text 373 ns where it was 220 (`go test -bench Batch ./internal/lab/workload`, on a machine in use). A table of the
  distribution would take 20 MB at 5M ranks and a search for each draw; we did not build it. A loaded row costs 236 ns.
- **Leaders that are replaced** use the surges of `drifting`, at a rate that is now a parameter. The other way was to hand each rank to a new key
  every few minutes. But counters only grow, so the past holders of rank 1 would fill the top and little would enter it; we dropped this on paper.
  Surges were sized against the loaded counts, which counters five minutes old outgrow within a run. Each is now sized against the counts
  at its own end, and against the fleet's true leaders in any catalogue. A test demands 50 newcomers to the top 100 of `churning` in ten minutes.
  Replacement still slows as earlier surges raise the cut.
- **A crowd at the cut** is a plateau: the first ranks have one popularity and one size, like the segments of a popular video. The size is large,
  or the usual heavy tail of sizes would lead by bytes and hide the crowd. Totals are close, not equal: on 60 branches, over 500 keys are within a tenth
  of the 100th, where `shared` has under 50. Exact ties come from `young`, whose counts are small.
- **Directories** have Zipf sizes at each level below the first. Even the narrowest holds more than k keys in a large enough fleet, so
  `/legal/` has at most 80 keys at any scale. A directory says nothing about its keys' popularity or size, which in real trees it does.

The old names keep their distributions, but not their keys or every draw. Figures from before this change are comparable only roughly.

## The oracle

A narrow prefix has a cut that nearly every counter reaches, and the oracle made each such counter's key once for every view. With hundreds of
new views in a run, that is hundreds of passes over the fleet. It now makes each key once and looks it up among all the prefixes.

We feared that hard traffic would pass the oracle's limit of 524,288 keys near a cut, beyond which it checks only listed keys. It is far from it.
These are the most keys gathered for any of eight questions (both counters, k = 100 and 1,000, all keys and `/img/0/`) on 2,400 × 101,000 counters:

| `mixed` | `shallow` | `crowded` | `young` | `young,skew=0.5` |
| --- | --- | --- | --- | --- |
| 5,916 | 18,820 | 29,254 | 31,482 | 30,581 |

On young counters that is the whole chain-wide catalogue. At 5M counters a branch it could therefore pass the limit; a run says so if it does.
