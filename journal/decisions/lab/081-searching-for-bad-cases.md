# Searching for bad cases, and running on real logs

## The problem

A benchmark with fixed seeds and shapes measures the cases that its authors thought of, and the plan gets tuned to those. Our worst cases were found by others.

## The search

`treetop lab search` draws a [shape](048-traffic-as-parameters.md), a fault and a seed, and runs the ordinary benchmark on a fresh fleet. So there is one way
to run a fleet and check it, and a bad case is a `lab bench` command. The price is a start and a load for each trial, which the cold coordinator needs anyway.

- Trials are random, not a climb along a gradient. A trial takes minutes and its worst wait is noisy, so a few dozen cannot resolve thirteen parameters.
  After six trials, every second one keeps the shape or the fault of a bad case and draws the rest afresh.
- A wait is scored against a limit for its class. By seconds alone, a large first-time question would win every trial.
- Infinite waits rank above all finite ones, and a wrong answer above those.

A first search of `dc36fe0`, on a shared machine, to prove the tool:

```
treetop lab search --seed 68955158 --branches 60 --counters 50000 --rate 60 --trials 7 --settle 2s load,operators=160,incidents=1m,for=40s
```

Its third trial was this:

```
treetop lab bench --branches=60 --counters=50000 --rate=60 --settle=2s --seed=629673475 \
  --shape=buried,skew=0.57,age=24m,churn=17,crowd=271,sizes=0.9,taste=0.8,uneven=0.7 load,operators=160,incidents=1m,for=40s,cut=r07
```

A small familiar question waited 22.5 s in the search, and 22.7 s when the command was repeated. The emulator ran late both times, by 34 ms at worst in the repeat.
The question spent 13.7 s on differences and 9.0 s on reports, both on 128 Kb/s links, while large questions with rounds of up to 27 s were under way.
The seventh trial kept the shape and had no fault, and still took 11.9 s. So the traffic is to blame, and it is now the preset `compound`.

## Real logs

`scripts/convert-counts` turns a public log into one file of counts for each site; [benchmarks.md](../../../docs/results/benchmarks.md#real-counts) has the sources and licences.
We could get only samples, as kept in public repositories:

| Log | Sample | Sites | Requests | Keys | Counters a site |
| --- | --- | --- | --- | --- | --- |
| Wikimedia | an extract of each hour of 1 and 2 August 2016 (`rafiqd/Data-Science-Exercises`, `e10/pagecounts-1`) | 145 | 143,321 | 5,936 | 64 |
| NASA-HTTP | parts of 1 July and 1 August 1995 (`jleetutorial/python-spark-tutorial`, `jpotts18/logstash-demo`) | the busiest 160 of 1,411 | 26,425 | 2,076 | 68 |

With `--data FOLDER --rate 2 load,operators=160,incidents=1m,for=60s` on `dc36fe0`, all 120 answers were exact and right. The emulator ran a little late.

| Median and worst, s | Familiar, small | First-time, small | First-time, large (one question) |
| --- | --- | --- | --- |
| Wikimedia | 0.63, 1.52 | 1.24, 3.35 | 3.90 |
| NASA-HTTP | 0.63, 1.24 | 1.27, 2.82 | 3.74 |

These have real keys, overlap and ties, but too few counters to load a link. NASA's sites are groups of one server's clients, not caches. The full logs go
through the same converter, and have not been run. The 1998 World Cup logs (33 real servers) and the CRAN mirror's (by country) would be better still; we could not get them.
