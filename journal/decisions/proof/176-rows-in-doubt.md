# Why rows were in doubt

## The problem

With 1% of the branches failing, 98% of the rows are to be certain. Real hosts gave 78%, mostly because [no outline had come](../scheduling/145-upkeep-that-never-ran.md). But with outlines a simulation of 2,400 branches
still gave only 88% for small first-time questions, and 78% for large ones. We printed, for each incomplete answer, what bounded each missing branch. Most of the doubt was in a few large questions, for two reasons.

## A ceiling could stand for any number of items

One missing branch had a large item of its own, which the view had not named. Its report had a ceiling for it, at ten times τ. A ceiling bounds a fingerprint, so the proof had to allow for k such items,
and 908 of 1,000 rows were in doubt. Outlines already said which of their ceilings stand for one item. **Now a report says so too,** with one flag that is set only if two of its large items share a fingerprint.
That question has 121 rows in doubt.

| Rows in doubt, of those in incomplete answers | Seed 607 | Seed 608 |
| --- | --- | --- |
| before | 4,469 of 37,418 | 1,420 of 39,757 |
| **with the flag** | **2,028** | **783** |

That is `lab sim --branches 400 --counters 100000 idle,for=2m load,operators=400,rushes=0s,dashboards=0,faults=0.01,for=4m`.

## Outlines were half their size in a large fleet

An outline was to have 56 KB. Its part of the coordinator's memory was divided among all four counters, though only two are surveyed, so at 2,400 branches it had 26 KB: one or two ceilings for each directory.
Size matters. With a quarter of it, small first-time questions fell from 93% to 81% (seed 607 above). Now a link sends all 56 KB if it can in two seconds, and otherwise half, in a fleet of any size.

## The result

2,400 simulated branches × 100,000 counters, seed 607, and three minutes of faults. The two runs differ in more than the code: in the first the faults began with the first question, and in the second after three minutes of questions, as in the row.

| Rows certain, % | Familiar, small | Familiar, large | First-time, small | First-time, large | All |
| --- | --- | --- | --- | --- | --- |
| the flag, and outlines of 26 KB | 97.0 | 97.6 | 87.7 | 78.3 | 92.1 |
| **and outlines of 56 KB** | 99.9 | 98.3 | 93.2 | 93.7 | **97.6** |

**That is still under 98%,** from one run of 443 questions. What is left is first-time questions that ask for a good part of a narrow prefix. There a missing branch's unlisted items really could change the list.
Only more of its counts would help, and a list of them all is over five times an outline.
