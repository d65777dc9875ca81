# Faults on the slowest links

[The fourth check](../../checks/151-the-fourth-check.md#open) left six seeds of `TestPromises` failing, and `available` broken on slow links. Neither test was changed.

## The simulation

| Seeds, with `-branches 1` | Cause | Cure |
| --- | --- | --- |
| 1116 | A test after a fall waited for more room than the whole budget, and held all else up. | It needs any room, waits for that at most 20 s, and holds nothing up. |
| 1000, 1353 | On 8 Kb/s, two spare packets were most of a budget. Watches of one packet then passed a longer background message for ever. | A budget keeps two thirds of itself. Background messages take turns. |
| 1369, 1765 | A link that had always been slow was tested every few seconds, with half of its share. | Only a real fall hurries tests. |
| 1246 | A connection was ended while its acknowledgements were coming, 20 s late. | It is kept while they come, for up to 40 s. |
| 1298, 1832, 2193, 5201 | Answers to probes were queued behind a test or a reply, and the branch was called silent. | Probes are spaced by the slower way, and their count starts again when part of a long message arrives. |
| 1003, 1009, 1048, 1066 | **The model.** A mended line kept the times of its fault for the packets in its queue, and so stayed dead for up to two minutes. | They drain at the new rate. The emulator still keeps the old times. |
| 1668, 2018, 2994 | **The model.** A connection counted as connected although its branch had been killed, or had hung up. | It does not. |

At `0a212ff`, 2127 and 2668 fail of seeds 1000 to 2999 with one branch, and 7436 of 7000 to 7599 with up to 40. Each has two coordinators and a link of 32 Kb/s or less, a quarter of what Treetop is made for.
In 2668 the way up has 8 Kb/s and is believed to have 32, and the answers to probes keep a queue of 15 s from draining. We have not traced the other two. Which seeds fail moves with small changes.

## The check

Each run is `treetop lab check --branches 36 --coordinators 3 --hour 12s` on the reference links. We logged the queue at every refusal.

- **The scheduler was told a third of the way down.** Its rate and the share were each divided by the number of coordinators. So 128 Kb/s was priced at 598 bytes a second, not 1,794, and questions were refused at a third of what the links could carry.
- **Accepting a loss never ended** (seed 1505). It began with a poll, which is background work, on 131 Kb/s that three coordinators shared. We infer that upkeep starved it. That poll is now urgent.
- **A coordinator gave 503 after a pause of 5 s** (seed 1516). It waited for two seconds in which no branch arrived, and failing branches kept arriving. After a stall that no connection can have ended, it now waits at most 10 s.
- **A link stayed slowed for good** (seeds 1514, 1516 and 1525), by a mistake of our own. We had deleted the rule that let a very slow link be tested without room, since no test and no simulation needed it.
  But at a few Kb/s the acknowledgements of questions take all the room. A short test now waits at most 20 s, and `TestALinkRecoversThoughItsShareNeverHasRoom` failed before.

Three runs of that code then had 3,450 faults and 6,005 answers: seeds 1516 and 1525 as above, and 1514 with `--crowds --coordinators 2` on 12 branches.
**`available` was still broken once.** A question with k = 10,000 and `wait=100ms` was refused for two minutes. It is priced far beyond its budget of 5 s, so it is admitted only when the backlog is under 4 s,
and questions with a budget of 20 s keep it above that. Small questions with a short `wait` took up to 82 s to get in, for the same reason.
