# One protocol, without I/O

## The problem

At `4c62676` the link measured everything: each way's rate from a short train of packets, loss from a model pooled over the fleet, and the coordinator's port from the
links' losses. Runs from outside showed what that costs. A token bucket made a link seem up to 420 times too fast, so Treetop took 78% of it and a quarter of the answers
were incomplete. One certificate could throttle the whole fleet. The simulation could not show either, since it had a model of the link of its own.

## The options

| | For | Against |
| --- | --- | --- |
| Mend each estimator | Small steps | Each of the defects had come from an earlier mending, and the simulation would still be blind. Not built. |
| QUIC's streams and congestion control | Least code | A round then waits for a retransmission, as journal 20 to 29 found. Not built again. |
| **One core without I/O, which believes what is known** | The simulation and the tests run the real rules, on a virtual clock | A rewriting. The simulation pays for every packet: 240 branches and 400 operators run about ten times as fast as real time. |

`link/protocol` takes packets and the time, and gives packets. `link` adds sockets, keys and timers.

## What went

| Was | Is |
| --- | --- |
| Trains, which could raise a rate | The roster is a ceiling. Only falling behind lowers a rate ([116](116-the-share-and-the-first-test.md)). |
| A port measured from the links' losses | Two settings, lowered by the host's own count of drops, which no branch can forge. |
| Parity from a stake, a slack and a pooled model of bursts | The least that makes a repair rare at this link's own loss. |
| Receivers that ask for missing pieces; a second scheme for pages | The sender repairs what acknowledgements show to be lost. A page is a message. |
| Reset tokens | A packet that anyone could send, and that at most makes a branch dial again. |
| Packets of 1,308 bytes | 1,280. |

The package had 5,880 lines, and 5,038 after this. [Journal 117](117-what-each-rule-of-the-link-is-worth.md) took it further.

## The result

On 160 real branches behind Linux's `tbf`, on the reference links, with 400 operators, dashboards and rushes:

```
unshare -rn treetop lab bench --tbf --branches 160 --counters 20000 --rate 20 --seed 703 --settle 30s load,operators=400,for=6m,rushes=3m
```

| Seed | Questions | Exact | Refused | Incomplete | Familiar small, the worst | First-time small, the worst | The busiest link |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 702, at `b4f8d7e`, after 35 s | 1,660 | all | 0 | 0 | 1.3 s | 3.3 s | 46.0% |
| 703, at the end | 1,883 | 99.89% | 2 | 0 | 2.2 s | 15 s | 46.3% |

With questions 5 s after the fleet had booted (seed 701, at `2accdcd`), 55 of 1,197 were refused. That case is still a miss.

## What it gave up

- A question's burst on an idle 128 Kb/s link fell from 8 s of the link to 4.
- A link that is faster than its roster says is not used faster, beyond 128 Kb/s.
- Bursts of loss get no extra parity.
- A thin line at the coordinator must be declared.
