# Keeping the benchmark honest

## The links ran late

The first run with 2,400 branches gave right answers and a warning: 1% of packets were over 640 ms late. Idle, the same fleet
kept time to 0.7 ms. A question wakes every branch at once, and 2,400 runnable processes left the emulator's threads their fair
share of 32 cores, which is almost none.

Branches in a crowd now run under `SCHED_IDLE`. Same machine, in use by others; `shared`, classic TPUT, one question each:

| | Lateness, p99 | Wait | Bytes on all links |
| --- | --- | --- | --- |
| by bytes, α 0.5, before | 640 ms | 25.0 s | 163 MB |
| after | 20 ms | 25.2 s | 132 MB |
| by requests, α 0.8, before | 380 ms | 16.7 s | 89 MB |
| after | 4 ms | 17.2 s | 82 MB |

We expected the waits to fall. They did not, since one slow link sets them. The bytes did, by up to a fifth; we take it that
late packets were being sent again. The price is that any other work on the machine now starves the branches, and the emulator's
verdict does not show it. Measure on a quiet machine.

Branches still wait for each other's CPU, which those in the field do not. TPUT's first round takes 1.2 s with 100 branches
and about 2 s with 2,400, on the same worst link.

## Rules that could have been bent

- **A first-time question in the load is a new view**, not one with `cold=true`. A cold question leaves nothing behind, so the
  cost of keeping its view warm would have been missing from link use.
- **"All branches up" is decided for each question**, from the faults that touched its own branches while it ran. A question
  about a healthy region earns no excuse from faults elsewhere.
- **A branch counts as healthy 30 s after its fault ends.** A branch that was killed has to start and dial. The JSON gives the
  figure with no grace too.
- **Operators start in mid-stride.** Had each begun with a full pause, the first minute of every phase would have been empty,
  and link use too low.
- **Faults are drawn, not sent.** Every host draws the same sequence from the seed and inflicts its own part. No host takes
  orders over the network, so a slice's port can be read-only.

A link's bytes are counted as they join its queue. A saturated link can therefore show a peak of 104% over 20 s.
