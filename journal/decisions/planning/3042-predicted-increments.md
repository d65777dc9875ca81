# 3042. Predicted increments

## The problem

With [units](3040-bytes-as-multiples-of-a-size.md), an increment still took 7 to 11 bits. About half was its position, and the rest its size, which the base's value foretells. A panel's bytes also repeated what its requests had said.

## Options

| | Verdict |
| --- | --- |
| Positions in order of priority | Not built. We estimated a quarter off, and only where a branch has priorities. |
| **A gain times a basis, and only the error in a code that suits the prediction** | Chosen. One rule serves the ranked counter, other counters and moving windows. The branch keeps plain increments where they are shorter. |
| The same on every link | A report of 3,000 names takes the coordinator 82 µs in place of 52, and the branch a quarter longer (`BenchmarkIncrements`, the least of 40 runs on a busy machine). So only links of under 288 Kb/s are asked for it. |
| A least saving in bytes, by each link's rate | That made five kinds of ask. Stand-ins share the replies to like asks, so it could multiply the lab's work. It became a flag. |

## Results

By itself it is measured only in `TestPredictedIncrementsAreNearTheirEntropy`: requests and bytes together take under 5 bits a name at slow growth.
In the small fleet of 3040 it came together with the rule for when to send [priorities](../proof/3041-rough-values.md). The two took the fullest link's values from 28.7 to 24.5 KB, and the mean from 21.6 to 19.7, with 1.3 KB less down.
With partial replies they gained only 1 KB. Predictions take 1.2% of a real coordinator's time.

The lab's items keep their popularity, which flatters the prediction of the ranked counter. Where old totals say little of new requests, the branch sends plain increments, and nothing is lost.

## What is left

Reading reports takes an eighth of the coordinator's time, spread over ceilings, copies, the syndrome and packing, with no part above 2.2%. So fewer bytes have not made an answer cheaper: 188 ms, where it was 186, on a busy host.
