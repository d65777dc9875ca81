# 782. The questions for many hosts, again

Each was written before any host was borrowed for it.

## The first

[The stand-ins](780-stand-ins.md) say that two cores now keep up. With `22d6bd75` none of 717 questions was refused, the p99 was 3.9 s, and an answer cost 129 ms. `410c2c12` had refused 14, with a p99 of 32 s for the rest, at 176 ms.

**Does that hold with 2,400 branches that all differ, and that have real stores? What makes the slowest 1% slow there, with all up and with 1% away?**

One machine cannot say. Its stand-ins have 16 different sets of counts, so peaks, surveys and the collector are too cheap, and those were a third of the real coordinator's time. They have no stores, and the process that carries their links is up to 0.2 s late in a burst.

The run is `full` and `full-faults` on [692's](../../checks/692-the-whole-fleet.md) seed. It needs the same 104 hosts: [fewer set the waits themselves](690-the-question-for-many-hosts.md#the-rehearsal).
