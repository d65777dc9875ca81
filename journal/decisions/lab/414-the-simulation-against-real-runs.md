# 414. The simulation against real runs

## Read times

A simulated branch answered everything in 2 ms, where a real one of 5M counters takes 20 to 700 ms over a first read ([19](../store/019-first-reads-and-one-core.md)).
Now each thing that a store makes has a time in `sim/reads.go`, scaled by the branch's keys and by the share under the prefix. They are made one at a time, familiar reads pass them, and a call waits for all that it needs.
Outlines, lookups and tallies that a store has dropped are not charged. We did not measure what this changes alone.

## How far they agree

[395](../../checks/395-what-the-redesigns-cost-a-question.md) has six real runs of the everyday benchmark on an idle machine. We simulated the same seeds. Cells are questions refused, and the p99 of the rest in seconds.

| Seed | Real: `bae4d86b` | Real: `94288cd3` | Simulated | With `--loading 90s` | After `idle,for=150s` |
| --- | --- | --- | --- | --- | --- |
| 270101 | 14; 14.0 | 11; 12.8 | 36; 22.4 | 2; 10.4 | 6; 12.2 |
| 270102 | 15; 14.5 | 18; 13.8 | 29; 13.8 | 14; 12.7 | 21; 13.6 |
| 270103 | 3; 16.1 | 6; 14.8 | not run | 0; 11.6 | not run |

Medians were 0.66 to 0.71 s in the real runs, and 0.64 to 0.73 in the simulated ones. No answer was wrong.

**The gap was the links' age.** A real fleet's links are up for the minutes that it takes to load, and have had both rate tests before the first question. The simulation asked 5 s after they connected.
`--loading` holds the schedulers back meanwhile. The simulation is then 8 to 22% too hopeful in the p99, and refuses fewer. Without it, it refuses 1.6 to 3.3 times as many.
It is off by default, since a cold start is a real case and earlier figures are of that one. Use both.

What still differs:

- A real coordinator took 0.30 to 0.39 of a core, and the simulated one 0.08. That matters only near its limit.
- A real run starts anywhere in a five-minute step, so a dashboard's window may slide past the load during it. A simulation starts at midnight, and its first step ends after five minutes.
- One real run of our own, of `bae4d86b` with 500,000 counters for 80 s, refused 36 of 545 against 3 simulated. The machine's load was 50, the emulator was 57 ms late, and the load had ended 5 s before. We did not find which of those mattered.

## Seven minutes for three

Loading is the branches' own work, at 25 core-seconds each, and we left it. The check shares the oracle of [413](413-simulating-full-size-branches.md), and now takes about 190 core-seconds.
We did not time a whole real run again.

## Why the emulator ran late

Its p99 was 5.9 ms on an idle machine, where 5 is allowed. We think that a question makes all 80 branches busy at once, on 32 cores, so that the relay waits for a slice or two to end.
Branches gave way only where there were over four to a core. They now do once they outnumber the cores, and the relay asks for the shortest slice.

| Four runs at once, each on 4 cores; p99 of lateness, ms | Usual slice | Shortest slice |
| --- | --- | --- |
| 16 branches at the usual priority | 10.0 | 8.4 |
| 17 that give way | 7.1 | 5.9 |

**That is one run each, beside other work that kept all cores busy, and none kept time.** With 40 small branches and all cores, the shortest slice did worse: 11.9 against 8.4. The mend is unproven until it has run on an idle machine.
