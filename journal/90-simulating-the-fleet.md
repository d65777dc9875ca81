# Simulating the whole fleet

## The problem

A p99 needs a thousand questions, which is an hour of the operators' mix, and a rare fault needs far more. On real processes every idea for the
scheduler cost that hour and a whole machine. The scheduler and the plans do no I/O, so they can run on a virtual clock instead.
[docs/lab.md](../docs/lab.md#simulating) says what is real in `treetop lab sim` and what is a model.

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
The process grew from 9 GB to 34 GB. We did not find out how much of that is the branches' bases, of which each may keep 16 MB.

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

- It held memory to limits below the least that a coordinator accepts. It still draws those, to make small fleets evict, but held them to that least, until [entry 68](68-checking-the-new-design.md).
- It waited for a moment with no job, and on slow links upkeep never pauses. Now every job and call that is there when all is mended must end.
- It looked for pins at one coordinator after another had answered. Now that one is asked until it answers.
- It demanded an exact answer within a wait of 10 minutes, and at 8 Kb/s a proof can need more. Now the wait that the answer names must be enough.

To see that it can fail, we broke the code in seven ways: a branch that reads a later snapshot, a pin taken anew in each round, bounds given without a snapshot,
pins never freed, two answers to a question, `max_age` ignored, and a report that leaves out items. The default 12 fleets caught each.

## What is still wrong

- All figures here were measured before the link layer had its class Ordinary and its slack, in the model or in the real fleet.
- Once, on an uplink of 8 Kb/s shared by two coordinators, background calls kept the share so full that a question's large reply never left. The seed no longer
  shows it and the long run did not meet it again, but nothing was changed to prevent it.
- One job may still exceed the memory limit, if it is the oldest. Only a survey's first round is sized to fit.
- The model of the link layer is kept in step with that layer by hand.
