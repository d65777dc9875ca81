# A poll and its garbage

On 16 hosts of 8 cores, each with 150 branches of 100,000 counters, three dashboards took 1.1 s at each poll. The fourth took 1.9 to 2.7 s, and the target is 1.5.
Its panels are mostly `last=5m`, the only window that held nothing but live traffic. So it was the only one that had to read baselines.

## Where the time went

**The hosts ran out of processor.** A run's record has the time of every batch's acknowledgement. At that poll the median one was 30 to 60 ms late on 15 hosts, for half a second.
On the slowest host it stayed late for over a second, and most rounds waited for its branches or those of the next slowest. The other polls delayed batches for a quarter of a second, or half on those hosts.
For the same work, a branch took 219 and 183 ms of a core in 30 s on those two hosts, and 117 to 171 on all but one of the rest. The coordinator's own time was 0.07 to 0.17 s.
With no host short of cores, the reply's 3 KB cost less than 0.1 s: see the last column below.

One machine shows the same, with `lab targets --branches 150 --seed 81 panels` on 8 cores, once the window's start has passed the load.
That poll took each branch 15 to 21 ms, about 1 ms for each read, and the others took 3 to 6. All 150 want it at the same instant.

- Every pass over a baseline allocated up to 128 KB for each of its files, and a poll makes several.
- A branch let garbage reach a quarter of its heap, which here is 5.7 MB. So it collected after every 1.4 MB, and in a profile collecting took over a quarter of all its time.
- The passes themselves (`spanKey.fetch`) took 4.5 ms a poll, with their allocations.

## What changed

Readers of baselines use their buffers again. And a heap under 20 MB may grow by 5 MB, or by its own size if that is less. Two fleets ran side by side on the same 8 cores, polling at different moments:

| | That poll, ms of a branch | Another poll | All work in 30 s | A branch's heap and rows, MB | That poll's wait, between steps |
| --- | --- | --- | --- | --- | --- |
| `9b11e11` | 15.2 to 16.0 | 3 to 7 | 89 | 17.9 | 0.88 to 1.64 s, median 0.97 |
| both changes | 6.5 to 8.5 | 3 to 5 | 62 | 21.1 | 0.80 to 1.46 s, median 0.83 |

The other dashboards waited 0.75 s. The processor's times are of four polls each. The waits are of eight or nine, on a busy machine where the fleets may have disturbed each other, and say less.

The buffers alone, by `GOGC=25 GOMAXPROCS=1 go test ./internal/store -run '^$' -bench Poll -benchtime 1x -keys N`:

| Keys | Before | After |
| --- | --- | --- |
| 100,000 (median of three) | 11.5 ms, 4.3 MB of garbage | 7.7 ms, 1.6 MB |
| 5 million (one run) | 65 ms, 8.5 MB | 64 ms, 7.4 MB |

So a full-size branch gains nothing. Its poll is six times a small one's, and goes mostly to taking in the changes and to passes over baselines.

We tried a ballast of 16 MB first, and did not keep it: it allows every heap 4 MB more, and a full-size branch has been within 2 MB of its 400.
Such a branch's heap reached 20 MB within a minute of dashboards, and from there the rule is as before. We did not repeat the run of two hours.

## Inferred, and not shown

That the poll now meets its target on those hosts. If its extra second halves with the work, it takes about 1.5 to 1.8 s, so **it may well still miss**.
A real branch has a machine to itself, and there the poll costs 8 ms, or 65 at full size.

## What to try next

- The first poll after a step is still slow: 1.7 s here, and 3.4 on the hosts. Its reply has 8 to 10 KB, and a store of under 262,144 slots does not scan the next window ahead.
- A read passes over the baseline again for the slots that have just entered a head, though catching up has just fetched their amounts. Remembering those should spare most of a poll's passes, at any size.
- A watch for rising items takes a tenth of a small branch's time, and a tenth of its garbage.
