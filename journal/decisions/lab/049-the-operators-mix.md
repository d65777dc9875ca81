# The operators' mix, with no warm-up

## The problem

The first `load` was too kind. It never asked for more than 100 items. It asked each of its 20 views once before the clock started, and did not
count those questions. It labelled a question familiar because the schedule meant it to be. And its client waited out a 429 and asked again,
so that a refusal looked like a slow answer.

## The choices

**The record decides the class.** A question is familiar if the benchmark has had an answer on its view within the hour, at its k or a larger one.
The schedule's intention would call a repeat familiar while the first answer is still on its way. The coordinator's word would let one that
forgets a view move its slow answers into the class that is allowed to be slow. An incomplete answer makes a view familiar too, for the same reason.

**Views are opened, not listed.** With a fixed set of 20 views, a cold start adds 20 first-time questions to the one in five: over a third
of a five-minute run. Instead each question opens a new view one time in five, and otherwise repeats any question of the last 55 minutes.
This is Simon's model: popularity comes to follow Zipf's law, and the share is about a fifth from the start. A large question repeats only a large one.
The first two views are the two counters over everything, so they become the most popular. A run for familiar questions alone (`first=0`) is cold
as well: it opens views as usual until it has 20.

**A refusal is a result.** It is an infinite wait, is not sent again, and has its own time. Under overload the figure that matters is useful
answers a second, so classes are reported before, during and after the overload. Late answers lengthen the period over which that rate is taken.

**No I/O.** The schedule, the classes and the summary are in `internal/lab/operators`, which reads no clock, so a simulated fleet can be held to the same rules.

The `burst` phase and the class `warm-up` are gone: incidents are part of the mix. The runs kept in `docs/results` were made with the first `load`.

## What it showed at once

These runs of `dc36fe0` prove the tool, and are not a baseline: the fleets are small and the machine was shared. Every answer was checked, and none was wrong.

`--branches 80 --counters 50000 --rate 60 load,operators=400,for=90s`, on which the emulator kept time:

| Class | Asked | Median, s | Worst, s | In one round |
| --- | --- | --- | --- | --- |
| familiar, small | 148 | 0.62 | 0.84 | 100% |
| familiar, large | 12 | 0.64 | 1.04 | 100% |
| first-time, small | 31 | 1.28 | 2.42 | 19% |
| first-time, large | 4 | 1.64 | 5.07 | 0 |

The next phase, `load,operators=400,first=0,overload=20,overload-at=15s,overload-for=20s,for=80s`, on which it did not:

- Of the overload's 400 questions, 187 were refused, after 2.0 s each. The interface promises a second.
- All 48 large ones were let in, and 33 came back incomplete after up to 36 s.
- Small familiar questions went from a median of 0.63 s to 3.9 s, and at worst 14 s. They took 25 s to recover once it ended.

On three slices with `--branches 40 --counters 50000 --rate 60 --shape churning load,operators=4000,first=0,for=70s` (the emulator ran late), 1,361 small familiar
questions had a p99 of 4.8 s, and 78% took one round. Of the large questions, 44 were first-time, though few views were opened: the first answers
took up to 35 s, and all who asked meanwhile were still first-time. The old labels would have hidden that.
