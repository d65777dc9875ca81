# When to give up on a branch

## The problem

Two targets pull apart. With all branches up, 99.5% of answers must be exact, so a healthy branch may be dropped twice in a million calls.
With 1% failing, the p99 must be 1.5 s, and a branch that died a second ago looks just like a slow one.

## What we chose

**Judge silence, not duration.** A branch says "working" while it computes, and each piece of a reply is a sign. It is overdue after 1.35 s
without one, which on the worst link covers one lost round trip. A deadline from size and rate was the obvious design, but every wrong rate and
every slow disk would then cost an exact answer.

**Stretch with the wave.** An overdue branch is dropped only when the wave has lasted twice as long as it took for all but 3% to answer.

| Rule | On a busy machine, all branches up | Commit |
| --- | --- | --- |
| wait 3 s more only while over 3% are overdue | 92% of 116 familiar and 79% of 19 first-time answers exact | `4ca5fae` |
| wait for twice the time that the wave took to thin out | 98% of 63 and 100% of 9 | `7663613` |

The second run also had half the question rate and lighter ingest, so the table overstates the gain. But the first rule's failure was plain in
the rounds: a starved wave trickles in, and its last 20 branches were cut off while others were still arriving.

**Ask stragglers, but do not wait for them.** A link far slower than the fleet's is still asked, and counts if it answers within 50 ms of the rest.
At first we did not ask it at all (`8f85cd2`). A busy host then spoiled some learned rates, and about 20 healthy branches were left out of every answer
with no way to prove the estimate wrong.
Since the [full fleet](071-the-coordinators-own-link.md), only a long round trip earns the 50 ms; a low learned rate alone gets the usual patience.

**A late branch never joins a later round.** Its unreported items could need two more rounds. It stays `late`, bounded by its last report.

## What we missed

Silence alone lets a link that has just collapsed trickle for ever. One did, and a familiar question waited 20.9 s. The test for stragglers now runs
during a round too (`81d2a91`). We chose that over a cap on duration, which would drop healthy branches that are only queueing behind other questions.

A link that missed its heartbeats used to end its call at once. Under k = 1,000 on `disjoint`, two starved processes of 2,400 did so for a moment, in two
runs of three, and cost the exact answer. Such a call is now merely overdue, and is stretched with the wave like any other.

At full size, 60 branches came back from a power loss together. Each had 20 views to report anew to two coordinators, spent its link's share on that, and kept
saying "working". For 20 s familiar questions waited up to 30 s. So in a large fleet a familiar question now gives its last few branches a cutoff after all:
4 s for one that has restarted, and 1.35 s for any once the answer is incomplete anyway. Repeated at full size, the worst wait was 4.1 s.

With 1% failing the familiar p99 was 2.5 s, and the plot had a step at 2.4 to 2.7 s: the round trip of a slowed link. Patience grew with the round trip, so a link that
slowed in mid-round earned the very time that it should have been denied (`5b474af`). On one machine, with one seed, the p99 fell from 2.61 s to 2.10 s. That still
misses 1.5 s, and these rules cannot reach it: about a fifth of the questions meet a branch that has not been found out yet, and wait about 1.5 s for that alone.

With `wait` we first gave up after 10 s of silence. But someone who asks to wait 30 s means it, so now only a lost connection ends the wait (`7ce0e77`).
