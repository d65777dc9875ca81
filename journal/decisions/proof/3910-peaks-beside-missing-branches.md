# 3910. A slow successor, and the peaks of missing branches

**The problem.** On the whole fleet (2,352 branches, seed 346482, 1% failing, the active coordinator and etcd's leader killed 8 s into a rush) the p99 was 15.6 s, with 2 refused.
The successor seemed to use 2.2 to 2.5 of its 4 cores, and [its neighbours](../../checks/3622-the-slow-successor.md) took little. **This entry removes one part of the cost. We have not run the fleet again, so the miss stands.**

## What the work waited for

From the successor's metrics and profiles, over the 30 s round the kill.

| Suspect | Figure | Verdict |
| --- | --- | --- |
| The cores | pressed for 11 s. The low figure is a mean with calm seconds: the peak was about 2.9 cores, by the host's counts | mostly this |
| The lanes of ordinary plans | their threads of lowered priority got 0.35 of a core in all, and had 7.4 s to compute | the long waits, we infer |
| The scheduler's lock | held for 10 s | not the limit |
| The budget of memory | jobs held 1.2 GB at one look, and no eviction was counted as a limit | no sign of it |
| The collector | five collections, 7.5 s, and 1.8 s of write barriers. Mirrored bases were 2.8 GB of 4.6 | a sixth of all |

An ordinary plan yields to packets and urgent plans, as it is meant to. So while those fill the cores, each second of its work takes three, and the queue behind it grows.
The host spent 1.8 more cores outside the process. We do not know how much of that was on the coordinator's four.

Searches for peaks took 6.1 s of 57, and made about 0.9 GB of garbage. Of that time 3.5 s was in ordinary plans, which is nearly half of theirs.

## Why some searches were deep

A missing branch's outline has ceilings for all its large keys, whatever the question. Beside the rows of a filter, a narrow prefix or a window, each is a peak. In simulations the cut was often 1.

| Change | Peaks found, in 712 searches or so | Searches with over 5,000 |
| --- | --- | --- |
| before | 2,401,430 | 98 |
| The answering branches share the whole's search only if the missing ones make few peaks; and a verdict searches no lower than k+1 closed fingerprints reach at one missing branch | 283,399 | 14 |
| Also, a search that left peaks out is not repeated for the same cut. It was made up to five times | 182,943 | 8 |

We did not measure the two halves of the first change apart. The run, with counts added for the purpose:

    treetop lab sim --branches 60 --counters 200000 --shape mixed,appeal=1.2 --rate 300 --seed 346482 \
      idle,for=4m load,operators=100,analysts=20,windowed=0.5,for=2m,faults=0.25

Every figure of its report but the run's own time is the same before and after, the certain rows and the gaps too. Any cut is sound, since the search bounds what it leaves out.
`BenchmarkNarrowQuestionBesideOutlines` has 24 made-up outlines of 20,000 ceilings. It went from 0.7 s and 306 MB to 0.04 s and 6 MB, on a busy machine.
On the fleet's profile we expect about 3 s of the 57 to go. That is an estimate.

## One machine does not reproduce it

    treetop lab bench --stand-ins 48 --shape mixed,appeal=1.2 --cores 4 --coordinator-arg=--memory=8000 --coordinators 2 --settle 30s \
      --counters 1000000 --rate 2100 --backdate 3h --prelude 15m --coordinator-arg=--port-pps=300000 --seed 346482 \
      load,operators=400,analysts=40,rushes=2m,rush-at=50s,for=90s,kill-coordinator=58s,faults=0.01

| One run each | p99, s | Refused | Slowest 1% |
| --- | --- | --- | --- |
| that, after the change | 3.26 | 0 | failing branches and the queue; planning took 0.07 s |
| that, before it | void | | the machine left the coordinator 0.7 cores, and the emulator was 160 ms late |
| `--cores 2`, before it | 9.2, void | 1 | the queue and the stand-ins; the emulator was 17 ms late |
| `--cores 2`, after it | 28 among the useful, void | 85 | other work had put a load of 200 on the 32 cores, and the emulator was 95 ms late |
| `lab sim`, 12 stand-ins, for 72 s, before and after | 5.84 | 0 | all waited for one failing branch |

So 3.26 s is no gain of the change. That simulation had only 10 deep searches of 703, none with over 41,027 peaks, and its successor held about 110 views where the fleet's held 440.
A simulation prices a plan by counts, so it cannot show a search's real time.

**What is left.** The successor starts its rush with a heap near its limit, and with a few seconds of questions asked at once. Replies took 16 s to read, and the collector 9. Smaller mirrored bases, or more memory, are the next things to try.
