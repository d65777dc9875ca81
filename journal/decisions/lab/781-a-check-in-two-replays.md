# 781. A check in two replays

## The problem

Checking [the whole fleet's](../../checks/692-the-whole-fleet.md#the-check) 4,385 answers took 9 core-hours, or 13 s for each branch. The oracle replayed each branch's live traffic five times.
It also split an answer's cut among 2,400 branches. In a short window a branch's share is a request or two, so chance lifted a great many keys over it, and each was then summed over the fleet.

## Options

| Option | Verdict |
| --- | --- |
| Sum the keys that a region's branches share before holding them against the cut | Taken. Few keys pass, so the replay that narrowed them is needed only on flat traffic. |
| Take censuses in that replay, backwards, and points in the last one | Taken. Two replays are left. |
| Draw live traffic in short loops without branches, bit for bit as before | Taken: 210 to 179 ns a row, on a busy host. We had expected a third of the time. |
| Have the hosts check their own branches | Not built. They would exchange every rival twice, and all would be held meanwhile. |

The first two were not measured apart. Together, 150 branches of that record took 3.5 s each on a host with a load of 60. A whole later run of 2,258 took 2.3 core-hours and 10 GB, on a still busier one. [The last run](../../checks/783-the-whole-fleet-again.md) took 3.3 and 22 GB, or 18 minutes on 10 to 16 cores: **the aim of 10 minutes on 12 is missed.** We did not find why it took longer.
In the sample, two fifths of the time was drawing the traffic, which no check can avoid.

The check is as strict. A sweep takes each window to end with the run, which can only gather more keys. If that gathers too many, the window gets a sweep of its own.
