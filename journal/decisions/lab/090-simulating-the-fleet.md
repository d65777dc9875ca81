# Simulating the whole fleet

## The problem

A p99 needs a thousand questions, which is an hour of the operators' mix, and a rare fault needs far more. On real processes every idea for the
scheduler cost that hour and a whole machine. The scheduler and the plans do no I/O, so they can run on a virtual clock instead.
[docs/lab.md](../../../docs/results/lab.md#simulating) says what is real in `treetop lab sim` and what is a model.

## Choices

**One benchmark, two fleets.** The phases, the classes, the table and the oracle are the benchmark's own. It reaches a fleet through six methods
(`testbed`), so the same command line runs in either and the figures cannot differ by how they are counted.

**Packets, not messages.** A formula for a message's time would be cheaper, but loss in bursts, a small reply that overtakes a large one, and the port's
queue are all effects of single packets. At 480 branches the one goroutine that runs all events, the scheduler included, took 3.5 of 200 core-seconds. So packets stay.
Running the real link layer and QUIC on a simulated clock, as its own tests do, was not tried.

**Parallel work that a seed still repeats.** Nearly all the time goes to the branches' reports. When a request has entered its line, its arrival is known
100 ms or more ahead. So the branch starts on it then, on another goroutine, and the event that needs the reply waits for it. Each branch
works in order, so the number of workers changes nothing, and a test holds that. The price is that a request which is cut off in flight has been served
all the same. That leaves a pin and a base that nobody uses, as a lost reply would.

**No store.** A branch's traffic is a pure function of a batch's number. So a snapshot is a number, and a branch reads an older one by taking
batches back. Nothing is done between reads. The real store was measured only inside real branches:

| 100,000 counters and 100 updates a second, for each branch | Memory | Load |
| --- | --- | --- |
| A real process, under 400 operators | 20 MB | 160 branches in 5 s |
| Counts in order of id, with histograms and heads kept for each prefix | 4.3 MB, before heads | 160 branches in 2 s |

We had guessed that making updates would be the cost. It is a seventh of the branches' time; two fifths went to cache misses in walking the heads, since
no branch is still in the cache when its turn comes again.

## Speed

`treetop lab sim idle,for=2m load,for=1h` is an hour of 2,400 branches × 100,000 counters. On a shared machine, with 12 workers that got about 5 cores, it
took 12 s to load, **11 minutes** to run and 83 s to check its 1,443 answers: 64 core-minutes in all. All were exact, and small familiar questions had a p99 of 0.869 s.
The process grew from 9 GB to 34 GB.

### Keeping the memory level

We looked for a leak in the scheduler, and there was none. A heap profile of 240 branches, part of the way through an hour, had grown by 770 MB:

| What | MB | Why it grew |
| --- | --- | --- |
| The branches' bases, with their names | 465 | Each keeps up to 16 MB, as a real one should. 2,400 of those are 38 GB. |
| The model's lists of each prefix's largest items | 115 | They were never dropped. |
| The coordinator's reports | 105 | They are within its limit. |
| The branches' watches, and answers that await their check | 85 | The first is constant, and the second now keeps only its spans. |

| Option for the bases | Verdict |
| --- | --- |
| A lower limit in the simulation | A lost base costs a familiar question two rounds, so it would change the very tail that we measure. Not built. |
| Drop a base when the coordinator's copy is collected | The run would depend on the garbage collector. Not built. |
| **Keep only digests, and borrow the content from the request** | A base is of use only while the coordinator holds the same report. The branch still remembers and forgets by its own rules. |

The test of the promises keeps real bases, and another test holds that borrowing changes no reply's time. The counts shrank too, from 42 to 17 bytes each:
branches share the ids of the catalogues that they have in common, and a value takes 32 bits unless it needs more. Drawing traffic lost its logarithms, and the oracle makes each key once.
Huge pages gained nothing.

| `--branches 480 idle,for=2m load,for=20m`; the output is the same | Peak memory | Core-seconds | Check |
| --- | --- | --- | --- |
| before | 5.2 GB | 341 | 9.2 s |
| after | 2.4 GB | 236 | 3.5 s |

Over the hour of 2,400 branches, the live heap rose to 7.1 GB in the first third and then stayed between 7.1 and 7.5. The process peaked at 12.8 GB, and has since been made to collect sooner.
That run, which also modelled the cores, took 65 core-minutes and 26 minutes, on a machine with two to five times more work than cores. So **we have not shown that an hour is quicker than it was**.
The largest cost left is the watch, at a quarter: every 4 s each branch walks the largest sixteenth of its items, as a real one does.

## Agreement with real processes

```
treetop lab bench|sim --branches 160 idle,for=2m load,operators=400,for=6m load,operators=400,for=4m,faults=0.02,outage=1m
```

Both get the same questions and the same faults. Times are in seconds, real / simulated. With so few questions the last column is near the worst.

| | Class | Asked | p50 | p90 | p99 |
| --- | --- | --- | --- | --- | --- |
| all up | familiar, small | 632 | 0.631 / 0.624 (−1%) | 0.728 / 0.653 (−10%) | 0.995 / 0.718 (**−28%**) |
| | familiar, large | 54 | 0.639 / 0.625 (−2%) | 0.773 / 0.692 (−10%) | 1.244 / 1.349 (+8%) |
| | first-time, small | 175 | 1.140 / 0.884 (**−22%**) | 1.596 / 1.433 (−10%) | 2.293 / 2.039 (−11%) |
| | first-time, large | 20 | 1.512 / 1.376 (−9%) | 2.842 / 2.703 (−5%) | 4.037 / 3.277 (**−19%**) |
| 2% failing | familiar, small | 399 | 0.692 / 0.640 (−8%) | 0.947 / 0.933 (−2%) | 1.415 / 1.423 (+1%) |
| | familiar, large | 56 | 0.761 / 0.689 (−9%) | 1.917 / 1.314 (**−31%**) | 3.181 / 2.674 (**−16%**) |
| | first-time, small | 102 | 1.386 / 1.285 (−7%) | 2.170 / 2.046 (−6%) | 3.365 / 2.911 (−13%) |
| | first-time, large | 14 | 2.597 / 2.106 (**−19%**) | 3.981 / 3.184 (**−20%**) | 4.182 / 3.831 (−8%) |

The slowest links were 7.25% and 7.56% busy, up and down, against 7.40% and 7.61%. With faults, 69 answers were exact against 72.

**The target was 15%. Seventeen of the 24 figures meet it, and the simulation is nearly always the faster.** Question by question, with all up, the median ratio is 0.995
for small familiar questions and 0.978 for small first-time ones, and 802 of those 807 took the same number of rounds. The differences that we looked into:

- The real fleet shared its machine with more work than it had cores. Of its 14 slowest small familiar questions, 11 came within the same 40 s, with replies of
  the same size as in the simulation. We take that for branches waiting for a processor, but have not repeated the run on a quiet machine.
- Half of the first-time questions take one round and half take two, so their median jumps. Their means differ by 9%.
- A real branch takes longer over a new prefix than the model's 2 ms.

We did not fit the model to this run.

### A second look, question by question

`scripts/compare-runs` pairs the questions of two runs. It gives a quantile only if ten questions lie beyond it, since most of the misses above were one question's luck.

**Most of the difference was the machine.** In 5 s slices of a real run, the median of a familiar question's real wait less its simulated one was between −3 and 8 ms for all of a quiet three minutes.
When other work came it rose to 273 ms, although the emulator still kept time: the branches run at the lowest priority. The whole of that run, real / simulated:

| 160 branches, 400 operators | Class | Asked | p50 | p90 | Exact |
| --- | --- | --- | --- | --- | --- |
| all up | familiar, small | 950 | 0.630 / 0.628 | 0.753 / 0.663 (−12%) | all |
| | familiar, large | 95 | 0.663 / 0.641 | | all |
| | first-time, small | 222 | 1.147 / 1.125 | 1.616 / 1.487 (−8%) | all |
| | first-time, large | 30 | 2.193 / 1.923 (−12%) | | all |
| 2% failing | familiar, small | 405 | 0.673 / 0.631 | 0.917 / 0.787 (−14%) | 56 / 57 |
| | familiar, large | 53 | 0.723 / 0.641 (−11%) | | 7 / 7 |
| | first-time, small | 98 | 1.325 / 1.230 | | 30 / 32 |

All ten are within 15%. No class had the 1,000 questions that a p99 needs, and on that machine the p99 would have measured its other work.

A run of 70 s for each kind of fault, on 64 branches, then found two real errors in the model:

| Fault | Real | Simulated | Cause | After the change |
| --- | --- | --- | --- | --- |
| A hung disk | all 119 familiar answers exact | 4% | A real store reads its disk only for keys, a window or a new prefix. | all 119 |
| A throttled link | p90 1.39 s; 42 of 115 exact | 0.89 s; 75 | The padding that measures a rate is sized for the old one, and fills the link for seconds. | 1.14 s; 65 |

The second is only half mended, since the model sends no probes and no needless repairs. For the same reason, probably, first-time questions lose a lossy branch less often
(26 of 27 exact, against 11). So **the simulation is too kind to throttled and lossy links**. For the other kinds, the counts of exact familiar answers agreed to within four.

### The coordinator's cores

On real hosts 4,000 operators had a p99 of 2.52 s, against 1.01 s here, where the coordinator's work took no time. Timing the real work would make every run different.
So the work is counted in units (packets, calls, and the sizes of replies and of tasks), priced, and queued for the cores. The prices of reading and planning are a least-squares fit to the real code.
A survey needed a unit of its own, since it does 80 times as much with each number as a question does.

We compared with one run on real hosts, on the code of that run. Figures are for small familiar questions, in seconds, and the cores that the process used.

| | 400 operators: p50, p90 | Cores | 4,000 operators: p50, p90, p99 | Cores |
| --- | --- | --- | --- | --- |
| **real hosts** | **0.74, 1.01** | **2.3** | **1.37, 1.97, 2.52** | **4.8** |
| 36 µs a packet, on 7 cores | 0.70, 0.82 | 1.9 | 0.89, 1.03, 1.49 | 4.7 |
| 75 µs, with the hosts' tunnels counted in | 0.71, 1.00 | 3.2 | 0.97, 1.27, 1.50 | 7.0 |
| 42 µs and 20 for the tunnel, with the engine's own pace | 0.69, 0.82 | 2.1 | 0.92, 1.71, 2.94 | 4.9 |
| 45 µs and 30, with dearer plans and answers | 0.71, 0.87 | 2.3 | 1.19, and 18% refused or incomplete | 5.5 |

We had given the scheduler a fixed number of calls a second. The engine measures that number from all the time that the process uses, so it falls just when the load rises.
The model now runs the engine's own code for it. The default prices of a packet lie between the last two rows.

**This still misses 15% near saturation.** The model finds the load at which the cores run out, and their use to within 15%. But there a fifth more cost takes it from too fast to collapse,
and the real coordinator was slow more steadily than either. The median of first-time questions is 22% too low with 400 operators.
Garbage collection, the engine's lock and uneven hosts are not modelled: one host of sixteen held up 25 of that run's 83 slow rounds.
Stalling the port for 100 ms every 2 s, as [the lab](../../../docs/results/lab.md#the-links) guesses, made the p90 half too long.

## The promises

`TestPromises` draws a fleet, its traffic, links, questions and faults from a seed, and then mends everything. The long run had
7,029 fleets of 1 to 200 branches, **1,001,362 answers** (488,190 exact) and **631,630 faults**, and took 12 minutes on 11 cores. It also had 37,094 lookups and
297,612 refusals. **No answer was wrong**, in that run or in the 400,000 answers before it. Two fleets failed the test's last check, which was itself wrong (see below); both pass now.

The earlier runs found defects in the scheduler. None broke a promise:

| What happened | Cause | Change |
| --- | --- | --- |
| A refusal came after 4 s | The question had waited for another to make its view familiar. | One that has waited so is never refused. |
| Then such questions waited for 3 minutes | Our own change: each became a job, and the jobs queued for memory. | They queue at the door, where they can share a job. |
| A refusal came after 1.14 s | The question was gathering for the next departure. | None gathers beyond the time for refusing it. |
| Questions waited for ever | Small questions held all the memory for jobs, and each needed more for its next round. | The oldest small one may always go on, like the oldest of the others. |
| Jobs were given 500 MB under a limit of 256 | A survey was sized by the links alone. | It is sized by the memory too. |
| Idle links refused a question for over 20 minutes | They were charged for calls that had been booked and never sent. | The charge cannot exceed what the link's share lets it send. |

The test was wrong too, at first:

- It held memory to limits below the least that a coordinator accepts. It still draws those, to make small fleets evict, but held them to that least, until [entry 68](../../checks/068-checking-the-new-design.md).
- It waited for a moment with no job, and on slow links upkeep never pauses. Now every job and call that is there when all is mended must end.
- It looked for pins at one coordinator after another had answered. Now that one is asked until it answers.
- It demanded an exact answer within a wait of 10 minutes, and at 8 Kb/s a proof can need more. Now the wait that the answer names must be enough.

Its coordinators now have 1, 2 or 8 cores, and costs from a third to thirty times the default. The first 118 such fleets found a new defect: under a very low limit
on memory, one branch's part was less than a list is taken to need, so its answer could never be exact. A branch now always has room for one list.

In the next 100,000 answers, idle links refused a question for ever. A branch had left the roster while two reads shared a call to it, so a time was divided by its rate of 0,
and its account was NaN from then on. With both mended, 1,494 fleets with 200,356 answers and 145,262 faults had no breach.

That took 24 core-minutes on a crowded machine, so a million answers take about 120, or 4 to 8 minutes on 32 cores. Collecting garbage only at a limit saved a seventh.
The rest of the profile is flat. Fewer branches or shorter calms would be cheaper, but would test less.

To see that it can fail, we broke the code in seven ways: a branch that reads a later snapshot, a pin taken anew in each round, bounds given without a snapshot,
pins never freed, two answers to a question, `max_age` ignored, and a report that leaves out items. The default 12 fleets caught each.

## What is still wrong

- The first comparison and the long run were made before the link layer had its class Ordinary and its slack, in the model or in the real fleet.
- A port's capacity is learned once and exactly. The real layer can misjudge it, and probes for more.
- The link's share is kept by the model's own copy of the rules, so only real processes can show that the link layer keeps it.
- Once, on an uplink of 8 Kb/s shared by two coordinators, background calls kept the share so full that a question's large reply never left. The seed no longer
  shows it and the long run did not meet it again, but nothing was changed to prevent it.
- One job may still exceed the memory limit, if it is the oldest. Only a survey's first round is sized to fit.
- The model of the link layer is kept in step with that layer by hand.
