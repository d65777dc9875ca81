# 5200. The question for many hosts, a fifth time

Written before any host was borrowed.

In [the last run](../../checks/3703-the-whole-fleet-on-a-new-seed.md) the p99 was 4.1 s with all up, most of it a branch's first reads on a busy host, and 15.6 s through a coordinator's death.
Since then a branch keeps an index of words and its directories ready, and scans a window's counters together. Rounds go ahead of etcd's election, give up failing branches sooner, and start only as fast as the cores read replies.

**On a new seed with heavy dashboards, is the whole fleet's p99 at most 2.5 s with all up or 1% away, and 4 s through the kill, with none refused or wrong? If not, where does the time go?
And what breaks at full size when reports, histories and questions by path meet a rolling upgrade, and how much memory does each node take?**

One machine cannot say. Stand-ins have no store, so the branch's changes do nothing for them, and the wait is that of the slowest of 2,400 real branches.

- **The hosts** are those of the last run: 24 branches on each of 8 cores. We start 110, and give back the six that do the least in 10 s of load. The three that do the most are headquarters.
- **The seed** is 898066. Of ten drawn at random it has the heaviest dashboards: about 560 panels in `full`, of which 29 are first-time. We looked at nothing else of it.
- **The pause before each row** is 20 s, where it was 5. A branch that has just been loaded needs some seconds to get ready, and a shop is not loaded just before a rush. `full-upgrade` asks 500 branches as they start.
- **`full-upgrade`** is new. During it three more clients ask for reports, histories, traffic, comparisons and paths, each every 6 s or so.
- **A rehearsal** on four hosts comes first. It tries the scripts, and shows what 24 full-size branches of the new code take of one host.

## A second question

Written after the first run, and before any host was borrowed again.

With all up the p99 was 5.3 s, and the slowest questions were in the queue. The last run had 4.1 s, but on another seed and other hosts, so we cannot tell whether the changes gained or lost there. The rule by which jobs wait for the cores has been changed since.

**On the same hosts and seed, what is `full`'s p99 with that change, and with `935504bb`, from before all this work?** The new build also runs `full-faults` and `full-crash`.
Each branch's own memory is recorded apart from its mapped files, to explain the first run's peak of 942 MB.
