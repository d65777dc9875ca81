# First-time questions: what each idea is worth

## The problem

Classic TPUT takes 24 to 331 s at 2,400 branches ([02](002-baseline.md)), nearly all of it in its middle round, waiting for a big branch on a slow link.

## How we measured

`BenchmarkModel` runs both real halves of the protocol on the lab's traffic, and times the real messages by arithmetic, with no loss, queues or processor
time. It agrees with the running fleet for TPUT (57.6 s against 59.0 on `mixed`), and is 0.2 to 0.5 s short for the new plan. Each row drops one idea.

    go test ./internal/topk -run '^$' -bench 'Model/./bytes_saved$' -benchtime 1x -model.branches 2400

Seconds (rounds) for k = 100 by bytes, 2,400 × 100,000, seed 1, at `76d30e4`, which still has the switch for scouts. `drifting` starts out as `mixed`, and gave the same.

| | shared | mixed | lopsided | buried | disjoint |
| --- | --- | --- | --- | --- | --- |
| TPUT, α = 0.5 | 23.1 (3) | 57.6 (3) | 119.6 (3) | 88.8 (3) | 90.3 (3) |
| ids, ceilings and thresholds by skew; all links taken for the slowest, so no scouts | 1.71 (2) | 3.43 (3) | 3.23 (3) | 3.06 (3) | 2.46 (2) |
| and thresholds by link | 1.63 (2) | 2.56 (3) | 2.51 (3) | 2.62 (3) | 2.00 (2) |
| and [scouts](004-scouts.md): **the plan** | **1.63 (2)** | **1.69 (2)** | **1.69 (2)** | **2.62 (3)** | **2.00 (2)** |
| the plan with α fixed at 0.25 | 1.64 (2) | 1.67 (2) | 1.68 (2) | 2.48 (3) | 1.87 (2) |
| at 0.5 | 1.63 (2) | 1.69 (2) | 1.74 (2) | 2.62 (3) | 2.00 (2) |
| at 0.8 | 1.63 (2) | 1.70 (2) | 2.44 (3) | 2.48 (3) | 2.48 (3) |
| KB on the worst link: TPUT, and the plan | 238, 6.8 | 686, 8.6 | 1,878, 7.7 | 1,112, 16.6 | 1,126, 16.4 |

We did not separate ids from ceilings from thresholds by skew: they were built together.

## What it shows

**Nearly all the gain is in the second row.** Knowing the links adds up to 0.9 s, and scouts up to 0.9 s on half of the shapes and nothing on the rest.

**Choosing α gains nothing in this table.** A fixed 0.25 is as good or better. But the model has no processor, and a low α is paid for in ceilings: 27 KB from
a mean branch on `disjoint`, against 20. On the running fleet that was the bottleneck. All links meet at the coordinator, which took in about 50 MB a second.

| `disjoint` by requests, running fleet, one question each | Mean branch | k = 100 | k = 1,000 |
| --- | --- | --- | --- |
| a ceiling is charged 15 ns; every risky candidate is named (`6f8d031`) | 49 KB | 4.5 s | 15.7 s |
| 30 ns; naming is weighed against a third round (`cc0131d`) | 26 KB | 3.5 s | 10.2 s |
| and the slowest links send fewer leaders (`7458e2f`) | | | 8.7 s |

The link layer got faster between these runs too, and the machine was busy, so not all of the gain is the planner's. The charge of 30 ns fits this machine.

## Choices made on paper

- **Four levels to a doubling.** Two would save about a bit of a ceiling's sixteen, but overshoot by up to 41% and not 25%, so that more must be named.
- **Fewer fingerprint bits for small ceilings** would save about a third of their bytes on `disjoint`. But opening a coarse fingerprint lists ten strangers at
  each full-size branch, which `buried` could not afford. Not built.
- **Keys by fingerprint.** A key proves itself by its hash, so it is asked for with 3 bytes and not 16.

## What is left

`buried` and `disjoint` by requests take three rounds and 3.3 to 3.9 s, against a goal of 2.5 s. Their winners are small beside a branch's head, so the proof needs
tens of millions of ceilings. Cheaper ceilings are the next thing to try.

**Tests that are gone.** Commit `db8b6a29` took out `BenchmarkModel`.
