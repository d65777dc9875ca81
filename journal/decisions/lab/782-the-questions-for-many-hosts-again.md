# 782. The questions for many hosts, again

Each was written before any host was borrowed for it.

## The first

[The stand-ins](780-stand-ins.md) say that two cores now keep up. With `22d6bd75` none of 717 questions was refused, the p99 was 3.9 s, and an answer cost 129 ms. `410c2c12` had refused 14, with a p99 of 32 s for the rest, at 176 ms.

**Does that hold with 2,400 branches that all differ, and that have real stores? What makes the slowest 1% slow there, with all up and with 1% away?**

One machine cannot say. Its stand-ins have 16 different sets of counts, so peaks, surveys and the collector are too cheap, and those were a third of the real coordinator's time. They have no stores, and the process that carries their links is up to 0.2 s late in a burst.

The run is `full` and `full-faults` on [692's](../../checks/692-the-whole-fleet.md) seed. It needs the same 104 hosts: [fewer set the waits themselves](690-the-question-for-many-hosts.md#the-rehearsal).

## The second

The first run changed the code, and did not have the whole fleet: six hosts never loaded.

**Does the final build meet the target with all 2,400 branches, on a new seed? If two cores do not, do eight? And is every answer right, and every acknowledged batch kept, through 1% failing, a region's absence, a loss of power, and the death of a coordinator and etcd's leader in a rush?**

Reports, calls, marks and a branch's reads have all been rewritten since the last loss of power, which one machine cannot cause. The stand-ins had a median wait of 1.3 s where the fleet had 4.6, so they cannot answer for the waits.

A round waits for its slowest branch, so one starved host sets the waits of all. We start 112 hosts, load all their cores for 20 s, and give back the eight that did the least.
