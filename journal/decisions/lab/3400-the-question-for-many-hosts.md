# 3400. The question for many hosts, a third time

Written before any host was borrowed.

On stand-ins the rush now has a p99 of 2.2 to 2.8 s, where `e805e1da` had 7 to 11 ([3162](../../checks/3162-where-the-time-goes.md)). The whole fleet last ran at `81d624b2`, with 29 s.

**With 2,400 real branches that all differ, and heavy dashboards, is the p99 at most 2.5 s with none refused, and 4 s through the death of a coordinator? If not, where does the time go?
And is every answer right, and every acknowledged batch kept, through a loss of power?**

One machine cannot say ([690](690-the-question-for-many-hosts.md)). Its stand-ins have 48 sets of counts, a fifth of the counters, and no stores. Rough values, multiples of a size, the lender and the mirror have never met a real branch at full size, and the branch's format has changed.

- **The hosts.** 101 of 8 cores hold 24 branches each, and three are headquarters. Fewer set the waits themselves. We start 110, and give back the six that do the least in 10 s of load.
- **The seed** is 990622. Of ten drawn at random it has the heaviest dashboards: about 780 panels in `full`, as in [692](../../checks/692-the-whole-fleet.md). We looked at nothing else of it.
- **The coordinators** have 4 cores and their default memory, which the design now allows. `full-restart` and `full-cores` had 8 cores to see whether two were the limit. They now have 2, to show what a small coordinator does. `full-crash` gains its target of 4 s.
- **A rehearsal** on four hosts comes first. It tries the scripts, and measures how many packets a second one host's network carries, since the coordinator now plans for three times as many.

## A second question

Written after [the first run](../../checks/3401-where-the-time-goes-on-the-whole-fleet.md), and before any host was borrowed again.

Nine in ten of the rounds that a branch held up were on hosts that had lost over a tenth of their time, and so was the slow successor. That hides whatever comes next.

**With half as many branches on a host, what is the p99 with all up and through a coordinator's death, and what sets it?**

Real shops have a machine each, so this is nearer to the reference fleet, and no link, question or traffic changes. It takes 200 hosts of 12 branches, and three for headquarters. We start 214.
The seed is the same, and some of the code has since been tuned on it. `full-faults` is left out, since its answers do not wait for the slowest hosts.
