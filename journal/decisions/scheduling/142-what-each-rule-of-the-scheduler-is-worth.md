# What each rule of the scheduler is worth

A rule stays only if a target or a promise needs it. We switched off each in turn, at `8367370` with the link of `2a7b70d`, and ran two simulated fleets:
100 branches of `mixed` traffic (seed 701) and of `drifting` (seed 702), on the reference links, with the port cut down in proportion.

```
treetop lab sim --branches 100 --counters 5000 --rate 30 --interval 3s --settle 30s --coordinator-port pps=4200,kbps=42000,queue=400 \
  idle,for=15m load,operators=400,rushes=0s,dashboards=1,for=7m load,operators=400,rushes=1m,dashboards=1,for=2m \
  load,dashboards=4,panels=16,poll=30s,rushes=0s,for=6m load,operators=400,rushes=0s,dashboards=0,faults=0.02,for=6m \
  load,operators=400,rushes=0s,dashboards=0,overload=40,overload-at=10s,overload-for=40s,for=60s
```

Waits are in seconds, over both fleets. With every rule on: familiar small p99 0.79, first-time small p99 1.36; in a rush, familiar worst 2.12 and others 8.1; panels' p99 1.56;
under faults, familiar p99 2.27 and 90.7% of rows certain; in overload, familiar worst 0.80 and the worst admitted wait 15.7. The figure under faults moves by 0.2 s with any change at all.

## Kept

| Rule | Without it |
| --- | --- |
| light jobs are urgent | familiar in overload 5.0 |
| first reads share calls | familiar p99 1.44, panels 2.06 |
| calls pause for the port | panels 3.10, familiar in overload 2.0 |
| the longest exchange leaves first | panels 1.71, familiar in a rush 2.42 |
| admission also looks at a job's turn | the worst admitted wait is 30.1 |
| the next guess is made after the answer | 215 incomplete answers in overload, in one run |
| the last fiftieth are let go | familiar under faults 3.61 |
| a slowed link, a stalled earlier call, lingering calls | familiar under faults 2.70, 2.77 and 2.78 |
| a difference is sized by the last one | familiar p99 0.84, in a rush 2.96 |
| newcomers | familiar p99 1.24 |
| the catalogue | first-time p99 2.21, others in a rush 20.4, two answers lost, 81.5% certain |
| full outlines | 84.5% certain |
| warming and refreshing views | first-time p99 1.88, panels 1.72 |

## Kept, though these fleets do not need it

| Rule | What needs it |
| --- | --- |
| turns among askers, their recent load, a limit on one asker's urgent jobs, the backlog of one link | "no asker crowds out another". The light script's share fell only from 66% to 61%, but `queue_test.go` and `hostile_test.go` have floods that do crowd. |
| a job starts only near the head of the queue | the order of the queue means nothing otherwise; the same tests |
| prices are learned | hard traffic, which costs twenty times the first guess. Here fixed prices were as good. |
| like questions merge; light jobs are gathered; few plans run at once | the coordinator's cores at 2,400 branches. Gathering costs a familiar question 0.05 s at the p99. |
| the grace grows with the round | exact answers when every branch is late at once: the transcripts `regions` and `deadlines` lose healthy branches without it |
| a slowed link is planned for as if it were well | one bad link would shape every plan |
| views are refreshed as their totals grow, and made anew when those have doubled | young counters, and a fleet that is loaded while its coordinator runs |

Not all of these were measured where they are said to be needed.

## Deleted

| Rule | Without it |
| --- | --- |
| a restarted branch is given new bases for the 16 best views | no change |
| a view hears a branch that was away when it was made | no change |
| new names are sent before a view's second question | no change |
| views that were asked once get only half of upkeep's allowance | no change |
| background calls pause three times as long | no change |
| planning time is part of a job's cost | not switched off alone. It was measured by the clock, so a busy host raised every price. |

With all of these gone, and a newer plan: 0.80, 1.38; 1.45 and 4.3; 1.56; 2.37 and 90.0%; 1.44 and 15.6.

## Wrong guesses

We also deleted the rule that settles a guess with unnamed peaks at once, since it changed nothing here. On `morning` traffic, familiar questions in one round then fell from 99.8% to 98.2%, and their p99 rose from 0.93 to 1.24 s.
It is back. Two shapes of traffic are too few to delete by.

We first ran this with the memory and the cores cut down in proportion too. The catalogue does not shrink with the fleet, so it took most of the memory, and every row was far worse than at 2,400 branches.
That run was no use for this table, but it showed [two real faults](141-a-sliding-window-is-one-view.md#one-rule-for-the-cache), in eviction and [in admission](140-one-queue-and-evidence.md#wrong-guesses).
