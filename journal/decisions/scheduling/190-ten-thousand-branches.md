# Ten thousand branches: a lock, a buffer and a slow start

The row `large` had never run on this design. These are single runs on 17 hosts of 8 cores, with seed 800 and `--length 0.5`. The hosts differ from run to run, and the builds
also differ by the shorter test of a link, shorter names and the queue's changes, which cleared the first minute.

| Build | Exact | Familiar small: median, worst of about 90 (*p99 2 s*) | First-time small, median (*2 s*) | First-time panel, median | Restart to an exact answer | Cores, GB (*8*) | Any link (*50%*) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `368bc46` | all | 1.2, **9.3** | **14** | 8.9 | 31 s | 2.4, 5.4 | **54%** |
| `2c135a0`: views are read while branches connect | **94.9%** | 1.1, **2.6** | **8.7** | 29 | 13 s | 2.4, 5.6 | **54%** |
| `2324bc7`: a larger buffer¹ | all | 1.2, **6.9** | 1.9 | 10 | 13 s | 2.2, 5.5 | 36% |
| `7ef014f`: a lock for each mark² | all | 1.0, **2.2** | 1.7 | 3.4 | 13 s | 1.8, 5.4 | 38% |

¹ The emulator ran late. ² With a few lines added that timed each call.

## What broke

- **A restart read its saved views for 12 s, and only then greeted branches for 12 more.** Now both happen at once.
- **The receive buffer overflowed** by about 40,000 packets at each dashboard's poll, and over half of the links then seemed to be in trouble. At 128 MB none overflowed.
  An untuned host still allows only 13 MB; the package's setting allows it all.
- **Every reply took the ledger's one write lock,** to raise its branch's mark, and every call took it for reading. The lock cost 1.5% of a CPU profile, which does not show waiting.
  Timing each call showed urgent replies queued for over a second behind the decoders, and a trace showed what those waited for. Now each mark has its own lock.

| The same hosts, while a dashboard's first poll meets an incident | An urgent reply's wait to be decoded, at worst in each second |
| --- | --- |
| one lock | 0.6 to 1.3 s |
| one lock, and a queue of their own for urgent replies (never committed) | 0.2 to 1.9 s |
| **a lock for each mark** | **under 0.15 s, but for one pause of 0.85 s** |

## Wrong guesses

We blamed the hosts' network, and then the order of the queues. A model of 1,600 branches with its coordinator on one core showed neither, and could not show a lock.

## What is left

Two of 90 familiar questions took 2.2 s. One question's calls take the port for 0.2 s at this size, and light jobs start in groups 0.6 s apart, so little room is left.
The pause of 0.85 s is not explained. The link's outbox dropped 13,000 packets in one burst at `2324bc7`.
