# The baseline: `dc36fe0` on every kind of traffic and fault

## The problem

A new design needs figures to beat, from commands that can be run again. These are from `scripts/bench-suite -- --binary OLD`, one run each, on an otherwise idle
32-core machine. No answer was wrong. A cell is the median and the worst finite wait in seconds, and `+n` counts infinite waits. A run has only 4 to 12 questions
in most large classes. The emulator kept time, except where we say so. All were measured before the [change to the lab](#what-went-wrong) below, which may shorten waits for keys.

## Traffic

160 branches × 100,000 counters × 100 updates/s; 160 operators and an incident a minute, for two minutes; 189 questions; 14 fleets side by side.

| Shape | Familiar, small | Familiar, large | First-time, small | First-time, large |
| --- | --- | --- | --- | --- |
| `shared` | 0.67, 1.78 | 0.67, 1.47 | 1.64, 3.33 | 3.29, 5.17 |
| `mixed` | 0.70, 1.76 | 0.68, 1.49 | 1.88, 4.21 | 4.23, 9.72 |
| `lopsided` | 0.68, 1.38 | 0.66, 0.85 | 1.83, 3.55 | 4.05, 7.13 |
| `drifting` | 0.70, 1.87 | 0.65, 1.46 | 1.78, 3.88 | 4.15, 11 |
| `steep` | 0.74, 1.33 | 0.72, 0.80 | 1.80, 4.02 | 3.93, 7.14 |
| `morning` | 0.72, 1.29 | 0.70, 1.56 | 1.69, 3.58 | 4.59, 9.93 |
| `buried` | 0.75, 1.94 | 0.68, 2.24 | 1.88, 3.83 | 4.18, 12 |
| `disjoint` | 0.75, 1.38 | 0.67, 6.87 | 1.95, 3.30 | 3.70, 12 |
| `shallow` | 0.76, 1.99 | 0.71, 1.14 | 2.03, 8.71 | 5.27, 28 +1 |
| `young` | 0.68, 1.74 | 0.72, 1.31 | 1.38, 4.55 | 3.97, 5.85 |
| `churning` | 0.71, 1.66 | 0.78, 1.44 | 1.67, 4.30 | 4.58, 9.78 |
| `crowded` | 12, 24 +41 | ∞ +3 | 15, 32 +30 | ∞, 34 +10 |
| `scattered` | 0.77, 3.54 | 1.35, 4.55 | 1.69, 9.51 | 4.25, 17 |
| `compound` | 0.81, 2.82 | 1.12, 3.03 | 1.92, 7.68 | 4.85, 22 |

## Faults and load

`mixed`, 160 × 20,000 × 20; 90 s; 148 questions (195 with 400 operators, 1,395 with the overload); up to nine fleets side by side, with `--settle 5s`.
`branch/` fails 2% of the branches (`all`: 5%), and `region/` twelve of them for a minute.

| Scenario | Familiar, small | Familiar, large | First-time, small | First-time, large |
| --- | --- | --- | --- | --- |
| `branch/none` | 0.66, 1.05 | 0.63, 0.87 | 1.37, 2.84 | 4.95, 6.92 |
| `branch/kill` | 0.83, 2.04 | 1.33, 9.05 | 1.44, 4.25 | 5.70, 8.86 |
| `branch/pause` | 0.84, 2.03 | 1.26, 8.84 | 1.41, 4.21 | 6.06, 8.80 |
| `branch/hang-disk` | 0.65, 1.93 | 1.54, 30 | 26, 35 | 31, 36 |
| `branch/cut` | 0.80, 2.02 | 1.26, 9.76 | 1.43, 4.71 | 5.98, 7.22 |
| `branch/cut-up` | 0.80, 3.68 | 1.99, 7.79 | 1.39, 4.26 | 6.22, 8.64 |
| `branch/cut-down` | 0.75, 2.01 | 2.96, 8.09 | 1.35, 4.52 | 4.69, 7.77 |
| `branch/flap` | 1.36, 2.31 | 0.78, 4.53 | 2.01, 7.73 | 6.16, 17 |
| `branch/slow` | 1.38, 4.98 | 2.87, 5.87 | 1.82, 6.65 | 7.05, 12 |
| `branch/throttle` | 1.53, 9.10 | 3.44, 13 | 2.53, 6.61 | 9.97, 25 |
| `branch/lossy` | 0.94, 3.37 | 0.63, 0.97 | 1.54, 3.89 | 7.31, 19 |
| `branch/congest` | 1.20, 3.00 | 1.01, 5.98 | 2.22, 5.34 | 9.97, 19 |
| `branch/all` | 1.83, 8.78 | 2.00, 12 | 3.01, 30 | 15, 32 |
| `region/cut` | 0.72, 10 | 0.71, 19 | 1.33, 2.98 | 6.10, 15 |
| `region/slow` | 8.78, 35 | 24, 25 | 18, 39 | 32, 35 |
| `region/throttle` | 22, 35 | 27, 30 | 30, 39 | 35, 36 |
| `region/flap` | 0.75, 9.13 | 0.64, 8.79 | 1.53, 5.22 | 8.84, 14 |
| `region/kill` | 0.70, 9.35 | 0.85, 23 | 1.34, 2.88 | 6.49, 13 |
| `link/loss` | 0.68, 1.40 | 0.67, 0.83 | 1.35, 2.92 | 4.89, 7.82 |
| `link/bursts` | 0.71, 1.80 | 0.64, 1.40 | 1.47, 3.36 | 7.68, 20 |
| `link/uplink` | ∞, 13 +57 | ∞ +5 | ∞, 24 +65 | ∞ +9 |
| `link/cross` | 2.30, 5.06 +20 | 1.88, 1.96 +1 | 3.68, 13 +6 | 18, 26 +2 |
| `link/wrong-rates` | 1.00, 5.16 +1 | ∞, 0.69 +3 | 2.77, 28 +3 | ∞, 28 +5 |
| `load/400` | 0.64, 1.28 | 0.64, 1.07 | 1.39, 2.48 | 1.63, 5.01 |
| `load/failover` | 0.75, 19 | 20, 23 | 1.48, 6.21 | 8.34, 21 +2 |
| `load/overload(before)` | 0.97, 1.14 | 0.90, 0.95 | 0.65, 24 | 2.55, 2.55 +1 |
| `load/overload(during)` | 3.18, 11 +8 | 26, 26 +3 | ∞, 29 +760 | ∞, 31 +105 |
| `load/overload(after)` | 0.72, 28 | 18, 18 +1 | 1.58, 5.67 | 11, 11 |

The overload had 759 refusals, and its small first-time class, the only one with 1,000 questions, has an infinite p99. Small familiar questions were
back under 1.5 s 30 s after it ended, and 42 s after a coordinator was killed.

We expected dead branches to be the worst. They cost a small question a second or two. What hurts is **a link that is slower than the roster says, on a branch that is up**:
with an uplink of a quarter, 12 answers of 148 were exact. The next worst are a slow region ([entry 44](../decisions/scheduling/044-a-minute-of-long-waits.md)) and a hung disk.

## The search

We ran 28 searches of two trials each, 14 side by side, on 160 × 100,000 with `load,operators=160,incidents=1m,for=60s`: seeds 110 to 123, and 210 to 223 with `--faults ""`.
A time limit left 47 trials, all fresh draws; 35 were bad and 15 had infinite waits. The five with the most infinite waits in a class had no fault. They are now presets,
and the suite's `worst/` scenarios repeat them with their seeds:

| Preset | Infinite waits in the search, worst class | Repeated: familiar, small | Familiar, large | First-time, small | First-time, large |
| --- | --- | --- | --- | --- | --- |
| `crowded-churning` | 28 | 1.44, 30 +5 | ∞ +1 | ∞, 21 +46 | ∞, 1.91 +8 |
| `crowded-buried` | 16 | 0.78, 15 +1 | - | 9.20, 21 +9 | 16, 16 +1 |
| `crowded-disjoint` | 14 | 12, 27 +22 | ∞ +4 | 3.30, 5.53 +11 | ∞ +11 |
| `shallow-buried` | 8 | 0.63, 2.46 | 0.62, 0.69 | 1.52, 3.61 | 2.83, 3.09 |
| `crowded-shallow` | 3 | 0.76, 27 | 1.03, 2.16 | 3.22, 24 +2 | 8.84, 25 +1 |

Four have **a crowd of over 1,000 keys at the cut**, as has `crowded`, the only older preset that collapses. The coordinator then took up to 3 GB for 160 branches.
`shallow-buried` did not repeat. The searches kept the machine nearly full, which may be all that it found.

## 2,400 branches

20,000 counters, 20 updates/s, 400 operators, 90 s, 195 questions. **Neither run gives waits to quote.**

- With `--coordinator-port pps=140000,queue=2000,stall=100ms,every=2s`, 32 answers were useful and 15 questions were refused. The port dropped 12% of the packets out and 3.5% of those in,
  and 14 million passed, twice as many as without it. That is the collapse of [entry 71](../decisions/scheduling/071-the-coordinators-own-link.md). But the emulator was 80 ms late at its p99, so some of it may be the machine's.
- Without the port, the machine reached its limit of 32,768 threads and 212 branches died. Small familiar questions had a median of 0.86 s.

## What went wrong

- **Fourteen fleets are too many for 32 cores.** Under faults the emulator ran late, and another batch lost branches for want of threads. We threw both away, and ran nine smaller fleets.
- **Every read of every branch went through the launcher**, for the sake of the [hung disk](../decisions/lab/043-faults.md). We had measured that filter's cost for syncs, but not for reads.
  A Go program starts a thread for each call that blocks, and the run that died had a round of 26 s that only fetched keys. So we suspect the filter, and `lab bench` now installs it
  only if a phase may hang a disk. The 2,400 branches have not been run since, so this is not proven to be the cause.
- We found no larger real log. The Chrome UX Report's lists by country (`zakird/crux-top-lists`, 2 GB) were too large to get, and the repositories about CRAN's logs that we looked at keep only code.
