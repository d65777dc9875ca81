# Noticing that a branch has lost data

A branch can come back with an old or empty disk. If it is counted, the answer says `exact` and is short. So coordinators
must remember how far it had got. Three things had to be chosen: what to remember, when to compare, and how to forget.
These were settled by counterexample, not by measurement. The counterexamples to the chosen design's parts are tests.

## What to remember

| Option | Why not |
| --- | --- |
| `seq` | New updates carry a rolled-back branch past its old `seq`, while the lost batches are still lost. |
| `seq` and the chain of epochs | It sees the fork, but not that a replay has mended it. Every loss would need an administrator. |
| A hash of the batches | Producers replay in another order, and a hash cannot say what is missing. |
| **The last batch of each producer** | Chosen. "Nothing is lost" is "no entry is lower", and the difference is the list of what to replay. |

It costs bytes on every reply, so a reply holds only the producers that moved since a `seq` that the coordinator knows. The
epoch is sent once for each connection. With one active producer, a poll and its reply are under 32 bytes together.

## When to compare

The obvious rule is to hold each reply against the mark when it arrives. It is wrong. Two questions pin at batches 2 and 9,
the second reply overtakes the first, and a healthy branch is declared behind. Another coordinator's mark, arriving through
etcd, does the same.

Comparing only at the hello avoids that, but misses a mark that reaches this coordinator after the hello.

The rule that we kept reads the mark **before the request is sent**. Whatever it held then had been acknowledged, so any
later snapshot must cover it. That needs no clock, no epoch and no order among coordinators.

## How to forget

Marks merge by taking the higher entry, so deleting one does not accept a loss: any other coordinator, or an old disk,
brings it back. A generation number fixes that among coordinators. It was not enough. A coordinator that has not yet heard
of the acceptance tells the branch what it owes, the branch saves that, and it is behind again for good. So the *branch*
issues the generation and keeps it, and ignores debts from older ones. The price is that a loss can be accepted only while
the branch is connected. We think that right anyway: until then nobody knows what is lost.

## Twins

A second connection under one name is nearly always a restart. Waiting for the first to time out would keep every restarted
branch out of answers for seconds. So the new one is used at once and the old one is polled. A *reply* that arrives after the
new hello proves nothing, since it may have been on its way. A reply to a *request sent* after the hello proves that two
processes are alive.

## Do the tests bite?

We planted twelve bugs, one at a time: no comparison; the mark read on arrival; debts never told; stale debts obeyed;
generations ignored; no twins; a twin raising the mark; a past window's `seq` taken for the branch's; a later round pinning
anew; a table's read error unchecked; marks never saved; the branch's own word that it is behind ignored.

Ten were caught. The twin's survived because the test stopped the twin before it was next polled. The read error survived
because no test had one. Both have tests now, and both are caught.

What cannot be noticed is in [docs/fleet-state.md](../../../docs/internals/fleet-state.md#limits).
