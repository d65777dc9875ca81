# Checking filters, groups, histories, sources and standing questions

## The problem

The oracle knew only a prefix, a window and `also`. `lab check` asked no filter, no depth, no history and no standing question. So nothing that ran under load or under faults could tell
a right answer of those kinds from a wrong one, and nothing measured their waits.

## In the benchmark

- **Analysts are extra people, and not a share of the operators' questions.** A share would have changed every row for which there are targets, and `4c62676` could not answer them. They draw from
  a stream of their own. With none, `lab sim` prints what it printed before, byte for byte.
- **Groups are summed by brute force.** The oracle finds a key's rivals by splitting the cut among the branches, which cannot work for a sum of many keys. Summing every key again at each answer's
  snapshots would take over an hour for 2,400 × 100,000 counters and 200 answers, by our estimate. So each branch is replayed once, with running sums for each selection. Checking 1,282 answers on 100 × 20,000 counters took 3.2 s.
- **A simulated branch matches a key when it changes,** and keeps a list of groups beside its table. A table of every key's group for each selection would have taken about 10 MB for each at 600 branches.
- A simulation has no HTTP interface, which is where `sources` are added. Only real processes are asked for them.

## In the check

A history's point is a question about one key, and a standing answer is an answer to a question that was sent when its age says. The judge puts both in those terms, so the promises that there were
hold them with no new rule. Two promises are new: `history`, for the periods, and `scraped`, for the series. A scrape names no snapshots, so it is compared with the answer, read before it and after.

There are 13 more planted bugs, 43 in all. At first two were not found, and both showed a weakness of the check:

| The bug | Why it was missed | Now |
| --- | --- | --- |
| A coordinator forgets its views when it restarts | It waits for its branches before it is ready, and few outages last that long. So it had heard from all of them again before anyone asked. | A new fault restarts a coordinator while a branch is cut off, and asks before the branch returns: 22 violations. |
| `exclude` looks only after the prefix | Hardly any text reached into the prefix. | Some texts start with the prefix: 18 violations. |

[Journal 151](151-the-fourth-check.md) has the runs.
