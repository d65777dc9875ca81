# Preparing a run on a thousand hosts

## The problem

We could afford one run of about 420 core-hours. A thousand hosts take 11 minutes to start and cost 17 core-hours a minute, which leaves under 14 minutes.
The lab had three ways to run on many hosts (`lab up --run`, `lab slice` with `lab bench --slices`, and `lab targets --hosts`), and none would have lasted:

- The asking host called every other, and failed if one was silent. One host that never started would have ended the run.
- Every host waited while answers were checked. Each was sent every candidate key of every question, and sent back a total for each.
- Each host polled the coordinators' whole list of branches, to see whether its own had connected.
- A host that lost power came back without the faults in force, and only it knew what its branches had acknowledged.

## What fits

One branch of 5.08M counters at 3,000 updates/s, on one core of a busy machine:

| | Memory | Disk | To load | Then, with 400 operators |
| --- | --- | --- | --- | --- |
| the branch | 305 to 340 MB | 460 MB | 20 s of a core | 2.7% of a core |
| its traffic and link | 30 MB a host | | 3 s | 1.3% |
| checking it | 160 MB while it is replayed | | | 3 to 5 s of a core |

| Branches on 997 hosts of one core and 4 GiB | Memory | Loading, on a host half as fast | Fits in 13.7 minutes |
| --- | --- | --- | --- |
| **2,400**: 2 or 3 each | 1 GB | 2.6 minutes | with two phases of 3.5 minutes |
| 5,982: 6 each | 2.1 GB | 5.2 | with two of 2 minutes |
| 10,000: 10 each | 3.4 to 4 GB | 8.7 | no |

A profile of loading shows the branch's real intake: 42% checkpoints, 39% commits and 9% parsing. We left that alone. Writing a branch's files directly would need a second writer of the format.

## Choices

| Question | Chosen | Instead of |
| --- | --- | --- |
| Who calls whom? | Each host sends a bulletin to a hub every second, and the reply has the faults. A silent host holds up nothing, and no path goes idle. | The asker calling each host, with a rule for each call that fails. |
| Where are answers checked? | Afterwards on one machine, from a record. Batches follow from the seed, so the record needs only the answers and the times of acknowledgements. The oracle lost its remote half. | On the hosts. By our estimate, 1,000 hosts would have exchanged tens of GB with the asker. |
| A host that is not ready in time? | Its branches are taken off the roster. | Counting them as failing: no answer would then be exact or even bounded. Spare hosts: a spare for one that is slow would start loading when the rest are done. |
| How is an acknowledged batch shown to be there? | By the next batch, which a branch takes only if it holds all earlier ones. | A separate audit at each start, which said the same. |
| Where are acknowledgements kept? | At the hub, and for the last second in an unsynced file on the host. | A synced file: on most filesystems, that sync could also save what the branch had failed to sync. |

The record may lack a lost host's last acknowledgements. For those seconds the oracle does not ask whether a snapshot holds more than was sent. It still checks every total.

## Rehearsals

All were on one machine, on five busy cores, with `kill -9` for a loss of power. That keeps unsynced writes, so only real hosts can test the syncs.

| Hosts | What befell them | Result |
| --- | --- | --- |
| 5, with four full-size branches | one was killed and started again | 684 answers checked, none wrong; no batch lost |
| 1,000, with one tiny branch each | two never started, three were killed and started again, and one vanished | All six were named. 407,329 acknowledgements in a record of 1.5 MB; 222 answers checked, none wrong. The cores were starved, so its waits mean nothing |
| 9 | one came back with a branch's disk from a second earlier | failed: "branches asked again for 1 batches that they had acknowledged" |
| 11, with TLS in a network namespace | one never started, and two were killed and started again | 567 answers checked, none wrong |

The tests also plant a wrong total in a record, and cut one short. We first let each host start its faults when it heard of them, up to a second after the clock. The hub now names a start two seconds ahead.

## A warning from the rehearsals

Full-size branches are harder than small ones. With 20 branches on one host, seed 4243 and `--length 0.5`, the row `full` had 441 useful answers of 583, and 126 refusals.
With `--full-scale 0.02` it had 557 and 26. These are single runs of `49fe3bc`, on a fleet so small that much differs from 2,400.
We suspected a catalogue that was made while the branches were loading. But on four branches, a minute's rest before the clock changed nothing: 433 useful answers of 604 both ways.
