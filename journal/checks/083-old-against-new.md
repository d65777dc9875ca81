# The first design against the second

## The problem

The second design was tuned mostly in the simulator, and [the baseline](082-the-baseline.md) is one run of each scenario from a cold start. Is the second
better on running fleets, on seeds that nobody has tuned to? On ordinary traffic and under faults it is. **On a slow uplink it is worse, and crowded traffic defeats both.**

## How we measured

*Old* is `dc36fe0`. *New* is `d8f1946`, "Model the link's new heartbeat". They took turns, three runs each and no warm-up, on a 32-core virtual machine that ran nothing else.
Both ran under the new lab. Run *n* had the seed 8300*n*, which also replaced the seed of `worst/`:

```
scripts/bench-suite -j 9 -i 45s \
  -r '^(traffic/(mixed|buried|shallow|young|crowded)|worst/crowded-churning|branch/all|region/throttle|link/uplink)$' \
  -- --binary CHECKOUT/bin/treetop --seed 83001 --settle 1s
```

Each fleet has 160 branches, is idle for 45 s, and then has 160 operators and an incident a minute for 60 to 120 s. The targets are for 2,400 branches, 40 operators,
two minutes after a start, and a p99. No class here has the 1,000 questions that a p99 needs, so we set the worst wait beside it. These runs can show a miss, but cannot confirm a target.

## Every run

No answer was wrong. A cell is the median and the worst finite wait in seconds, and `+n` counts infinite waits. "One round" is the share of small familiar questions.
"Link" is the mean use of the 128 Kb/s links, up and down. The memory is the coordinator's. Under `branch/` and `region/` few answers can be exact.

† In this run the emulator was late in all nine fleets: the machine's processors waited 509 s for their host, against 9 to 127 s in the other runs.
Its waits are too long by an unknown amount. We did not repeat it.

| Scenario | Run | Familiar, small | Familiar, large | First-time, small | First-time, large | Exact | Refused | One round, % | Link, % | MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `mixed` | 1 old | 0.68, 1.21 | 0.69, 4.06 | 1.59, 3.86 | 5.13, 11 | 181 of 181 | 0 | 100 | 14.5, 24 | 263 |
|  | 1 new | 0.63, 0.87 | 0.66, 1.09 | 0.81, 1.87 | 2.28, 4.93 | 181 of 181 | 0 | 100 | 7.8, 9.3 | 169 |
|  | 2 old | 0.63, 0.87 | 0.65, 0.80 | 1.36, 2.31 | 2.88, 5.44 | 188 of 188 | 0 | 100 | 8.7, 9.2 | 171 |
|  | 2 new† | 0.63, 3.00 | 0.72, 1.20 | 0.93, 3.65 +1 | 2.14, 2.48 | 187 of 188 | 0 | 100 | 5.5, 4.8 | 155 |
|  | 3 old | 0.65, 1.85 | 0.64, 1.57 | 1.45, 3.21 | 7.55, 16 | 186 of 186 | 0 | 99.2 | 12.7, 19.1 | 217 |
|  | 3 new | 0.63, 0.85 | 0.66, 0.86 | 1.19, 1.69 | 3.08, 6.49 | 186 of 186 | 0 | 100 | 7, 6.5 | 151 |
| `buried` | 1 old | 0.72, 1.91 | 0.75, 14 | 1.57, 3.18 | 6.15, 13 | 181 of 181 | 0 | 100 | 13.4, 29.2 | 347 |
|  | 1 new | 0.63, 0.85 | 0.66, 1.18 | 0.79, 1.71 | 2.37, 4.82 | 181 of 181 | 0 | 100 | 6.4, 10.1 | 199 |
|  | 2 old | 0.63, 0.93 | 0.64, 1.49 | 1.37, 1.89 | 3.53, 5.51 | 188 of 188 | 0 | 100 | 7.5, 10.4 | 204 |
|  | 2 new† | 0.64, 3.30 +3 | 1.19, 1.93 | 0.81, 4.73 +1 | 2.31, 2.50 | 184 of 188 | 0 | 98.5 | 5, 5.2 | 153 |
|  | 3 old | 0.68, 1.81 | 0.64, 2.05 | 1.51, 2.45 | 9.71, 19 | 186 of 186 | 0 | 99.2 | 12.7, 23.9 | 268 |
|  | 3 new | 0.63, 0.89 | 0.65, 0.71 | 1.24, 1.99 | 2.82, 8.55 | 186 of 186 | 0 | 100 | 6.2, 7.3 | 163 |
| `shallow` | 1 old | 0.70, 1.48 | 0.69, 1.43 | 1.81, 3.92 | 5.96, 12 | 181 of 181 | 0 | 100 | 16.1, 23.7 | 367 |
|  | 1 new | 0.64, 0.89 | 0.73, 1.02 +1 | 1.32, 6.12 +8 | 3.52, 11 +2 | 170 of 181 | 10 | 100 | 15, 12.7 | 248 |
|  | 2 old | 0.63, 1.67 | 0.65, 0.87 | 1.59, 3.09 | 3.63, 8.55 | 188 of 188 | 0 | 100 | 9.2, 10 | 229 |
|  | 2 new† | 0.64, 3.10 +3 | 1.10, 4.36 | 0.92, 4.90 +1 | 4.40, 15 | 184 of 188 | 0 | 100 | 7.1, 6 | 201 |
|  | 3 old | 0.67, 1.24 | 0.64, 1.35 | 1.57, 3.78 | 2.73, 22 | 186 of 186 | 0 | 100 | 13.8, 18.8 | 247 |
|  | 3 new | 0.63, 0.83 | 0.67, 1.21 | 1.24, 1.74 | 3.64, 9.16 | 186 of 186 | 0 | 100 | 7.8, 6.9 | 185 |
| `young` | 1 old | 0.68, 1.46 | 1.28, 1.62 | 1.55, 2.94 | 4.36, 10 | 181 of 181 | 0 | 94 | 12.8, 24.7 | 260 |
|  | 1 new | 0.65, 1.30 | 1.32, 1.61 | 1.27, 1.85 | 2.34, 3.86 | 181 of 181 | 0 | 95.7 | 8.7, 9.9 | 180 |
|  | 2 old | 0.64, 1.23 | 0.66, 0.83 | 1.34, 2.36 | 2.61, 5.14 | 188 of 188 | 0 | 99.2 | 8.1, 9.7 | 177 |
|  | 2 new† | 0.66, 3.91 +8 | 0.94, 3.48 | 1.19, 1.78 +3 | 3.48, 3.96 | 177 of 188 | 0 | 96.9 | 7.2, 6.9 | 198 |
|  | 3 old | 0.66, 14 | 0.80, 14 | 1.45, 2.39 | 5.36, 24 | 186 of 186 | 0 | 99.2 | 13.1, 21.3 | 218 |
|  | 3 new | 0.65, 1.41 | 0.66, 1.75 | 1.18, 1.57 | 2.51, 7.10 | 186 of 186 | 0 | 98.5 | 8.5, 7.9 | 191 |
| `crowded` | 1 old | 11, 26 +43 | 3.14, 28 +4 | 10, 32 +19 | ∞, 17 +13 | 102 of 181 | 0 | 53 | 42.9, 43.9 | 1866 |
|  | 1 new | 0.72, 5.79 +2 | 0.83, 2.63 | 4.26, 21 +6 | 17, 37 +4 | 169 of 181 | 3 | 95.6 | 22.6, 24.9 | 499 |
|  | 2 old | ∞, 30 +54 | ∞ +6 | 26, 27 +33 | ∞ +8 | 87 of 188 | 0 | 36.2 | 40.7, 42.9 | 2257 |
|  | 2 new† | 0.82, 5.33 +30 | ∞ +5 | ∞, 25 +43 | ∞, 6.00 +7 | 103 of 188 | 48 | 82.9 | 26.9, 16.7 | 485 |
|  | 3 old | 0.85, 29 +26 | 18, 18 +3 | 5.43, 26 +13 | ∞, 24 +9 | 135 of 186 | 0 | 71.6 | 37.3, 44.6 | 1024 |
|  | 3 new | 0.82, 6.73 +32 | 3.97, 5.87 +1 | ∞, 27 +48 | ∞, 24 +9 | 96 of 186 | 31 | 75.5 | 29, 25.9 | 940 |
| `worst/crowded-churning` | 1 old | 0.87, 4.13 | 23, 28 +1 | 1.80, 5.37 | 13, 14 | 77 of 78 | 0 | 60 | 22.1, 32.6 | 646 |
|  | 1 new | 0.75, 4.63 | 0.93, 0.93 | 4.46, 20 +8 | 3.70, 9.24 +1 | 69 of 78 | 8 | 84.2 | 37.7, 23.3 | 484 |
|  | 2 old | 6.54, 30 +12 | ∞ +2 | ∞, 31 +26 | ∞, 7.16 +5 | 51 of 96 | 0 | 48.7 | 41.4, 43.8 | 1070 |
|  | 2 new† | 1.41, 4.24 +12 | 1.70, 1.70 | 8.65, 18 +11 | ∞, 7.36 +5 | 68 of 96 | 7 | 78.6 | 35.9, 24.4 | 516 |
|  | 3 old | ∞, 11 +33 | - | 30, 30 +20 | ∞ +5 | 27 of 85 | 0 | 12.5 | 43.5, 44.7 | 1111 |
|  | 3 new | ∞, 20 +24 | - | ∞, 25 +29 | ∞ +5 | 27 of 85 | 9 | 51.2 | 35.8, 24.1 | 817 |
| `branch/all` | 1 old | 1.51, 17 | 9.82, 16 | 9.56, 27 | 17, 33 | 7 of 119 | 0 | 80 | 16.1, 22.1 | 250 |
|  | 1 new | 0.85, 1.69 | 0.94, 3.88 | 1.28, 4.43 | 1.59, 7.53 | 7 of 119 | 0 | 95.8 | 7.1, 9.5 | 267 |
|  | 2 old | 1.63, 6.45 | 5.80, 25 | 9.19, 30 | 22, 26 | 1 of 109 | 0 | 83.6 | 16.8, 21 | 221 |
|  | 2 new† | 0.87, 3.05 | 1.09, 1.85 | 1.46, 4.39 | 2.58, 3.28 | 1 of 109 | 0 | 94.5 | 5.2, 6.3 | 226 |
|  | 3 old | 1.43, 8.78 | 9.85, 18 | 5.94, 17 | 24, 34 | 14 of 125 | 0 | 92.7 | 17.9, 20.2 | 293 |
|  | 3 new | 0.83, 0.90 | 2.47, 3.04 | 1.04, 2.82 | 4.26, 7.44 | 12 of 125 | 0 | 100 | 7.3, 8.9 | 247 |
| `region/throttle` | 1 old | 5.87, 34 | 25, 32 | 24, 40 | 35, 39 | 10 of 119 | 0 | 76.8 | 14, 19.6 | 330 |
|  | 1 new | 0.80, 1.46 | 1.26, 2.78 | 1.14, 2.61 | 1.60, 8.64 | 8 of 119 | 0 | 97.2 | 7.1, 8.8 | 248 |
|  | 2 old | 15, 31 | 30, 35 | 22, 36 | 31, 40 | 16 of 109 | 0 | 77.2 | 15.7, 21.6 | 330 |
|  | 2 new† | 0.79, 3.20 | 1.06, 2.85 | 1.28, 3.35 | 3.17, 3.58 | 9 of 109 | 0 | 91.9 | 5.6, 6.7 | 255 |
|  | 3 old | 7.62, 35 | 36, 36 | 15, 39 | 36, 40 | 32 of 125 | 0 | 80.8 | 16.5, 17.2 | 378 |
|  | 3 new | 0.67, 1.46 | 1.14, 4.34 | 1.22, 3.24 | 3.14, 4.34 +1 | 21 of 125 | 1 | 100 | 6.3, 8.9 | 211 |
| `link/uplink` | 1 old | 1.50, 6.18 +25 | ∞, 3.74 +5 | 2.34, 13 +10 | ∞, 14 +7 | 72 of 119 | 0 | 94.3 | 37.4, 24.7 | 230 |
|  | 1 new | ∞, 0.82 +60 | ∞ +9 | ∞, 1.26 +30 | ∞ +6 | 14 of 119 | 1 | 88.7 | 26.9, 10.4 | 260 |
|  | 2 old | 0.94, 12 +5 | 25, 25 +2 | 2.67, 13 +1 | ∞, 26 +3 | 98 of 109 | 0 | 100 | 37.8, 22.5 | 245 |
|  | 2 new† | ∞, 1.27 +64 | ∞ +6 | ∞, 0.63 +26 | ∞ +4 | 9 of 109 | 1 | 86.1 | 25.4, 13.8 | 301 |
|  | 3 old | 1.05, 3.81 +23 | ∞ +1 | 2.79, 15 +15 | ∞, 29 +6 | 80 of 125 | 0 | 96.3 | 37.1, 16.4 | 227 |
|  | 3 new | ∞, 0.77 +73 | ∞ +2 | ∞, 1.95 +24 | ∞, 2.58 +7 | 19 of 125 | 3 | 98.8 | 26.3, 10 | 253 |

A whole run took 3,781 to 4,044 processor seconds with the old design and 2,927 to 3,266 with the new, the lab's own included.

## Where the new design is better

These are from runs 1 and 3. In run 2, with all branches up and no crowd, the old design had the shorter worst wait for small familiar questions in every scenario.

- With 5% of the branches failing or a region throttled, the worst small familiar question fell from 9-35 s to 0.9-1.7 s, and the median small first-time one from 6-24 s to 1.0-1.3 s.
- On `mixed` and `buried`, the worst small familiar question fell from 1.2-1.9 s to under 0.9 s, the worst small first-time one from 2.5-3.9 s to 1.7-2.0 s,
  and the worst large one from 11-19 s to 4.8-8.6 s. The links carried about half as much, or less.

## Where it is worse, no better, or short of a target

The causes come from one more run of six scenarios with `--seed 83101`, one fleet at a time on a shared machine, whose emulator kept time.

- **An uplink of a quarter: worse in every run.** 9 to 19 answers were exact, against 72 to 98. In the extra run, 105 of 114 answers were incomplete and none was refused.
  The small familiar ones came back after a median of 0.63 s, and the slowest of each class listed 7 to 43 branches as `late`. So the scheduler leaves out
  branches that are up but slower than the roster says, where the old design waited. The rule that wins under a throttled region loses here, and the fleet did not recover in 90 s.
- **Crowded traffic: no reliable gain, and far from every target for waits.** Infinite waits on `crowded`, old and new: 79 and 12, 101 and 85, 51 and 90. On `crowded-churning`: 1 and 9, 45 and 28, 58 and 58.
  The extra run had 128 in 187: 41 refusals and 87 incomplete answers. The uplinks were 37% full on average and 48% at their busiest, and single rounds took 12 to 30 s.
  Even a familiar top 10 took 30 s, 28 of them in two rounds of `survivors`. One large question took 64 s, where one that cannot be proven should say so in 5 s.
  We have not worked out how many bytes any exact proof needs here.
- **`shallow` refused 10 questions of 181 in run 1**, with all branches up, and the old design answered them all. The target is 99.9%. The other seeds had no refusal, so we have no record of the cause.
- **A stalled host costs exactness.** In run 2, 1 to 11 answers in each of the first four scenarios were not exact. Probably the same rule left out branches that the stall had delayed.
  The old design met no stall as long, so this is no comparison.
- **Large first-time questions on `mixed`** took up to 4.9 and 6.5 s, against a p99 of 4.5 s. In the extra run, four of seven needed a second or third round.
- **Small first-time questions** meet their median of 1.2 s on `mixed` only just (0.81, 1.19). Half take two rounds (15 of 29 in the extra run), so the median falls on either side.
- **Under faults**, in runs 1 and 3, the worst small familiar question took 1.69 and 0.90 s with failing branches (p99 of 1.0 s, though for 1% and not 5%), and 1.46 s twice with a throttled region (1.5 s).
  With failing branches, 59 to 80% of a small first-time answer's rows were certain in the three runs: more than the old 38 to 46%, but the target, again for 1%, is 90%.
- **Links** carried 5 to 9% on `mixed`, against 5%, but for four times the target's operators. Crowded traffic took 17 to 38%, against 10%.
- The median small familiar question is about the same in both, 0.63 to 0.72 s on the first four scenarios: it is the slowest link's round trip.

## Real counts

We looked again for a larger log with many sites, and found none that we could get. The copies that we found of the 1998 World Cup's logs (`chengtx/WorldCup98`) and of the CRAN mirror's
(`swirldev/swirl_courses`, `XD-DENG/Spark-practice`) were in files too large for us to fetch. We added word counts by language instead. They are real, and have 2.5 million counters,
but they are not traffic: keys are short and have no directories. Nor are the given names by US state (Social Security Administration, public domain, 1990 to 2012).
The two logs are the small samples of [entry 81](../decisions/lab/081-searching-for-bad-cases.md#real-logs). So **no real log that can load a link has been run.**

```
treetop lab bench --data FOLDER --rate 2 --seed 8311 idle,for=1m load,operators=160,incidents=1m,for=2m
treetop lab sim   --data FOLDER --rate 2 --seed 8311 idle,for=2m load,for=4h30m    # words: for=1h
```

No answer was wrong. A p99, in italics, stands between the median and the worst where a class has 1,000 questions. The running coordinators took at most 85 MB.

| Data, sites × counters | Fleet | Asked | Familiar, small | Familiar, large | First-time, small | First-time, large | One round, % | Link, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **Target** | | | *0.9* | *1.5* | 1.2, *2.2* | *4.5* | 99 | 5, 5 |
| Wikimedia, 145 × 64 | running | 181 | 0.63, 0.71 | 0.64, 0.86 | 0.68, 1.27 | 1.37, 4.56 | 100.0 | 3.1, 3.6 |
|  | simulated | 6,554 | 0.62, *0.66*, 1.31 | 0.62, 1.30 | 0.64, *1.29*, 1.33 | 0.82, 4.28 | 99.8 | 1.1, 1.4 |
| NASA-HTTP, 160 × 68 | running | 181 | 0.63, 0.80 | 0.62, 0.66 | 0.65, 1.35 | 0.75, 1.26 | 100.0 | 3.8, 4.9 |
|  | simulated | 6,554 | 0.62, *0.68*, 1.26 | 0.62, 1.32 | 0.63, *1.32*, 2.10 | 0.64, 2.99 | 100.0 | 1.3, 1.4 |
| Names, 51 × 3,915 | running | 181 | 0.62, 0.68 | 0.62, 0.70 | 1.22, 1.32 | 1.27, 2.50 | 100.0 | 3.3, 3.3 |
|  | simulated | 6,554 | 0.62, *1.18*, 1.30 | 0.62, 1.28 | 1.07, *1.37*, 2.01 | 1.24, 5.57 | 98.9 | 1.2, 1.2 |
| Words, 50 × 50,000 | running | 181 | 0.62, 0.77 | 0.62, 0.66 | 1.20, 1.59 | 1.47, 1.53 | 100.0 | 3.8, 4.1 |
|  | simulated | 1,387 | 0.62, 1.41 | 0.62, 0.85 | 1.08, 2.03 | 1.65, 3.83 +2 | 99.5 | 1.5, 1.5 |

The two logs meet every target that has a p99 here. On the running fleet one large Wikimedia question took 4.56 s. The larger sets miss some:

- On names, 1.1% of small familiar questions needed a second round, which puts the p99 at 1.18 s. The running fleet's small first-time median was 1.22 s, and one simulated large question took 5.57 s.
- On words, 2 of 34 simulated large first-time answers were incomplete with all branches up, so 99.86% of all answers were exact, against 99.9%.
- On both, two thirds or more of small first-time questions took a second round.

### What went wrong

The first simulations had thousands of wrong answers, and the running fleets none. The simulated branch filed each key under the longest prefix that ended in a slash,
as all generated prefixes do. Real counts are also asked about by first letters, so it left those keys out. The oracle caught it. The table is from after the fix, with the same seed;
we shortened the runs from 5 and 8 hours only to save time.

## A first search of the new design

`treetop lab search --branches 160 --trials 2` with seeds 921 to 924, at `3b5641e`: four of eight cases were bad, and no answer was wrong. The two with infinite waits both crowd the cut.

| Case | What was bad |
| --- | --- |
| `--seed=836229082 --shape=mixed,skew=0.55,age=1300m,crowd=2981,sizes=0.8,taste=0.4,uneven=1.1` | 41 of 53 small first-time waits were infinite |
| `--seed=841154761 --shape=buried,skew=0.70,age=8m,crowd=4914,sizes=2.0,taste=0.7,uneven=0.6` | 8 of 81 small familiar ones were, and others took 11 s |
| `--seed=451684447 --shape=lopsided,skew=0.73,age=440m,uneven=0.7` | a large first-time question took 10.2 s |
| `--seed=884626604 --shape=disjoint,skew=0.53,age=99m,churn=12,sizes=0.7,taste=0.2,uneven=0.9` | a small familiar one took 1.76 s |
