# The share follows the questions

## The problem

A branch divided its share evenly among its coordinators, so an idle second one halved what the first could do. The lab hid part of that, because it spread its operators over both.
Real clients all ask the first server on their list. The lab now does too (`spread=true` gives the old way). With `--branches 300 --seed 63` and the command below, the worst familiar small wait was
1.3 s with one coordinator, 17 s with two and spread operators, and 23.5 s with two and real clients.

## The options

Only the last was built. The others failed on paper.

| | |
| --- | --- |
| One account for the way up | It leaves the way down halved, and that carries nearly as much. |
| One account for the way down, with news of the others' bytes | The news is a round trip late, so two coordinators can take the same burst. |
| Parts, and a part that grows comes with its burst spent | Brief messages could take a third of the added part twice. |
| **Parts, and a connection whose part changes takes that part of the branch's ledger** | One rule for waking, joining, restarting and dying. |

A coordinator that is asking weighs nine times as much as one that is not. The scheduler is told the part that it would have if it asked, or an idle coordinator would refuse its first dashboard.
The link grew by about 120 lines, though the branch no longer keeps a history of its own.

## A refusal must not fail over

The new parts alone mended seed 63 (0.9 s), but not seed 241. In a rush the first coordinator refused one question, and the client took it to the second. That one woke and took half of the share,
just when the first had 20 s of admitted work. The worst familiar small wait was 14.5 s, and 1.6 s once refusals stayed where they were.
Coordinators share the links, so a second one has no capacity to offer. The client now waits out a busy server for about 8 s before it tries the next.

## The result

```
treetop lab sim --branches 60 --counters 100000 --seed N --coordinators C --settle 30s load,operators=400,rushes=2m,for=210s
```

These are the worst waits in seconds, with seeds 241, 242 and 243, before → after. Before, a refused question was tried at every coordinator. Now it counts as refused at once.

| Coordinators | Familiar small | First-time small | Refused, of about 1,200 |
| --- | --- | --- | --- |
| One | 1.5, 1.0, 0.8 → 1.5, 1.0, 0.8 | 11, 3.8, 4.4 → 11, 3.8, 7.6 | 2, 0, 0 → 3, 0, 0 |
| Two | 12, 17, 8.7 → **1.5, 1.1, 0.8** | 24, 21, 16 → 9.5, 4.0, 9.7 | 4, 0, 2 → 2, 0, 0 |
| Three | 36, 26, 17 → **1.0, 1.7, 1.2** | 39, 29, 25 → 12, 3.8, 14 | 21, 0, 15 → 13, 0, 0 |
| Two, `kill-coordinator=55s`, in a rush | 18, 4.9, 16 → 12, 7.9, 10 | 31, 32, 22 → 11, 8.6, 12 | 78, 40, 61 → 54, 12, 68 |
| Two, `spread=true` | 11, 4.4, 10 → 8.5, 4.0, 9.3 | 22, 13, 12 → 23, 10, 12 | 16, 0, 1 → 20, 3, 12 |

No answer was wrong, and no link carried over 46.3% in any 20 s. Spread operators gain nothing, since both coordinators are then asking.

## What failed

- **Valuing the whole ledger at the present rate.** After a fall, bytes that had gone at the old rate could fill the window many times over. They now count at the usual rate.
- **Asking meant a piece of a question in the last 10 s.** On 8 Kb/s a long transfer sends a packet every 20 s, so it lost its part and missed its wait (`TestPromises`, seed 80151). An open call now counts.
- **A rate proved by one packet.** The new timing made a policed link of 128 Kb/s pass for 190, and 54% of it was used. The flaw was older. One packet now proves at most 128 Kb/s.

## What is left

One small question every 10 s at a second coordinator takes half of the share. Parts in proportion to demand would mend that, but a coordinator that wakes would then get its half only slowly.
