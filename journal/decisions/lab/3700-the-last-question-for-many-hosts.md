# 3700. The question for many hosts, a fourth time

Written before any host was borrowed.

A cold dashboard set [the last run's](../../checks/3404-the-whole-fleet-on-twice-the-hosts.md) p99 of 8.8 s. Since then a branch's part of that poll has fallen to a quarter ([3730](../store/3730-a-cold-dashboard.md)), and its reads no longer write to the disk ([3731](../store/3731-a-read-that-waited-for-the-disk.md)).
A coordinator touches its memory ahead, and a standby waits longer for a beat.

**On a seed that nothing was tuned on, what is the whole fleet's p99 now: all up, with 1% away, through a coordinator's death, and on two cores? Are the shared scans right on 2,400 real stores?**

One machine cannot say. Stand-ins have no store, so the first two changes do nothing for them, and the wait is that of the slowest of 2,400 real branches.

- **The hosts** are those of [the first run](3400-the-question-for-many-hosts.md): 24 branches on each of 8 cores, since twice as many gained little. We start 110, and give back the six that do the least in 10 s of load.
- **The seed** is 346482. Of ten drawn at random it has the heaviest dashboards: 512 panels in `full`, of which 32 are first-time. Seed 990622 has 776 and 39, so the runs are not alike. We looked at nothing else of it.
- The scripts were rehearsed on one machine.

## A second question

Written after the first row had ended, with the hosts still held.

That row had a p99 of 4.7 s. But the coordinator that the operators asked was the standby throughout, and forwarded every question ([3702](../../bugs/fleet/3702-upkeep-chose-the-active-one.md)). So `full-crash` would have killed the standby, and shown nothing.
We stopped the run. **With that fixed, on the same hosts and seed, what are the five rows' figures?**
