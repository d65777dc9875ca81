# 3040. Bytes as multiples of an object's size

## The problem

Values were the largest part of a rush on the way up, and they decided which slow link ran out of its share. A first value in bytes took 31 bits or more, and an increment about 20, of which 16 to 18 only repeated the object's size.
In a real access log 99% of the requests for the top objects had that object's usual size.

We estimated two ideas first. Multiples promised ×0.44 on all values with no further round, and [rough values](../proof/3041-rough-values.md) ×0.7 with more rounds. So multiples came first.

## Options

| Who learns the size, and how | Verdict |
| --- | --- |
| **The coordinator, as the common divisor of a few branches' values, and it sends that down once** | Chosen. One list serves all branches, and it needs no knowledge of what a counter means. |
| The branch, from its own increments, and it sends that up | Not built. It gains nothing on first values, and the coordinator would hold a list for each report. |
| Nobody sends it: the branch divides bytes by requests, and the coordinator multiplies | Not built. It would save the way down too. But one branch with another size, as after compression, garbles its report and costs the whole question a round. Over thousands of requests one partial reply is likely, so it would shine mainly in the lab. |
| A quotient and a remainder | The two take as many bits as the number. So an increment is a multiple, or travels whole. |

Units come from leaders, the catalogue, a lender, and after each question from 16 branches' values and increments. Increments matter where partial replies have spoilt the totals.

## Results

All are simulated, one run each, with every answer checked. *Small* is `lab sim --branches 80 --counters 200000 --rate 3000 --read-times 25 --cores 4 --loading 30s --seed 783217 load,operators=400,analysts=40,rushes=2m,for=4m,stop=76s`.
*Partial* adds `--shape mixed,partial=0.05,ranged=0.3`. Figures are KB in the slow links' fullest 20 s.

| | Values up: mean; fullest link | Down, for units and priorities | p99, s | Over 2.5 s, of 466 |
| --- | --- | --- | --- | --- |
| small, before | 48.8; 72.5 | 0 | 5.7 | 19 |
| small, **units alone** | 26.4; 38.2 | 7.3 | 2.35 | 4 |
| small, with 3041 and [3042](3042-predicted-increments.md) | 19.7; 24.5 | 7.5 | 2.35 | 4 |
| partial, before | 48.1; 73.7 | 0 | 6.5 | 21 |
| partial, with all three | 29.3; 36.1 | 0.9 | 2.3 | 4 |

On 2,400 stand-ins with seed 770113, over the first 72 s, a slowest link sent 61.1 KB of values before, 44.2 with units, and 36.7 with all three. It received 15.1 and 16.5 KB for that.
On a quiet host the real rush's p99 fell from 11.7, 11.7 and 9.5 s to 7.4, 4.3 and 4.6 with units.

## What it costs, and a wrong guess

**For a first value, a unit only moves bits from the way up to the way down:** 23 bits down, and 15 up in place of 35. That helps since over three times as many links are slow upwards, and every later increment gains outright.
On a link that is slow both ways, a view that is asked once gains nothing. We had hoped for two thirds off all values, and have that only on the fullest link of the small fleet. The large fleet's rush is mostly first values, which we estimate to be within a bit of their entropy.
Only borrowing a base saves those.

Finding and sending units takes 0.4% of a real coordinator's time.
