# Upkeep that never ran, and two ideas that lost because of it

## The problem

On real hosts the catalogue was renewed only after five or ten minutes, and 78% of the rows were certain under faults where the simulation gave over 90.
We had blamed the pause between surveys ([143](143-the-first-minute.md)). The cause was the allowance.

Upkeep may take 2% of the slowest links, and a round is charged by the link at the 98th percentile of seconds spent. A survey gives the *fastest* tenth of the links eight seconds of work.
So each counter's survey was charged eight seconds, which is 400 s of the allowance. After the first, nothing was refreshed, warmed or surveyed for as long as a benchmark lasts.
Simulations began with a long `idle` phase, which hid it.

Surveys are no longer charged. They keep their own time, since a fleet's totals must grow by 30% between two. That also deleted the flag that had exempted some of them.

## The first survey is ordinary work

Without a catalogue a first-time question takes two rounds and three times the bytes. Those fill the slow links, so a background survey starves, and the questions stay dear.
Journal 143 tried an urgent rough catalogue and removed it. What lost there was the thorough survey after it, with the allowance gone.

Now a survey is ordinary work if a tenth of the branches have no listing, or have doubled since. There is no second kind of survey.
400 simulated branches × 100,000 counters, 400 operators and two dashboards, with the first question 25 s after the fleet starts:

| First-time small: median, worst; questions lost | Seed 21 | Seed 22 | Seed 23 |
| --- | --- | --- | --- |
| the survey is background work | 3.8, 18.5 s; 14 | 2.0, 6.6 s; 0 | 1.7, 3.0 s; 0 |
| **it is ordinary work** | **1.4, 15.2 s; 2** | **1.4, 4.7 s; 0** | **1.3, 1.7 s; 0** |

With shorter names, fewer ceilings and [the queue's changes](146-a-rush-is-a-burst.md), seed 21 then gave 1.15, 3.6 s and none lost.
Background messages may now fill a window to 55% and not 75%, so that a question finds its whole burst beside a survey. A transfer that takes minutes is a quarter slower for it.

If the questions begin 5 s after every branch has booted, the links are still paying for their tests, and seed 21 loses ten.

## Reading a window's next step wins after all

[Journal 141](141-a-sliding-window-is-one-view.md) built this and measured 1.48 s against 1.40 without. We built it again, because on real hosts the first poll after a step was the whole tail.
It lost again at first, for three reasons that have nothing to do with the idea:

- Only a view that had been seen to slide was read ahead, so a run's first step never was. That is half of the steps in ten minutes.
- The next window was a view under a key of its own. It was shared as a hint, came back from the roster once it had been renamed, and was warmed again. Any window that stands still had always done the same, at every age.
- The simulation starts at midnight, and the window began just then.

Now the next window hangs on its view, under no key, and takes its place with the first question after the step. A window that stands still is no hint.

| 150 simulated branches, four dashboards, seed 31 | A panel's p99 | Worst | The slowest links, up |
| --- | --- | --- | --- |
| without | 1.57 s | 1.97 s | 6.35% |
| **read ahead** | **0.96 s** | **1.58 s** | **6.27%** |

We had written that no preparation can send a step's new values. That was wrong: most of a report does not change in the last minute.

## What we learned

Twice we removed a good design because of a measurement whose cause we had not traced. A loss needs an explanation as much as a gain does.
