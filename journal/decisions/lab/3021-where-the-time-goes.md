# Measuring where a question's time and a link's bytes go

## The problem

The benchmark named the branch that ended each round, and no more. Whether that branch was far, full, busy or unlucky had to be guessed from its link's shape.
The simulation's ledger covered a whole phase, in which a rush of 15 s disappears.

## The options

| For the time | |
| --- | --- |
| Infer it at the coordinator, from its copy of the branch's account and from statuses | It costs no bytes. But the copy lacks tests and dials, which were the very cause of the worst stalls, and a status comes only after 120 ms. |
| Have the lab's stand-ins and emulator log it | That works only in the lab, and not with real branches. |
| **Each piece carries what has held its message up** | It takes the place of the page's number, which was 0 for nearly all, so the usual piece is no longer. One that has waited for the share has two bytes more. |

So `explain` has the figures, and operators get them too. The scheduler asks the link for them twice in a round: for the call that makes nine tenths of the branches, and for the last.
A branch can lie about them. They are cut to fit the time that really passed, and no rule uses them.

For the bytes, each slow link keeps its last 20 s of entries, and the fullest window is remembered. A file of every call, with a script to read it, was 14 MB for 120 branches and one rush.

## The first table

The simulation of the rush on 2,400 stand-ins, seed 770113, to 76 s. It had the link of [3020](../link/3020-spending-a-slow-link.md) before its last change to parity.

| Seconds | Typical | The slowest 1% |
| --- | --- | --- |
| queue | 0.02 | 0.45 |
| planning and proof | 0.02 | 0.14 |
| port or headway | 0.13 | 0.17 |
| waiting for the share | 0.00 | 0.32 |
| round trips | 0.55 | 0.80 |
| sending | 0.15 | 0.08 |
| sending, in calls that had a repair | 0.00 | 1.24 |
| the branch, and the coordinator's cores | 0.01 | 0.01 |
| all | 0.88 | 3.21 |
| the same if rounds ended at 90% of the branches | 0.72 | 2.49 |

**That table misled us.** It put a call's whole sending under its repair, even an early one that had delayed nothing, so repairs looked like the bottleneck. A replay without losses gained only 0.2 s.
Now a call counts as repaired only if a piece was sent again after all others had left, and only one round trip is put down to that.

## Limits

- *Sending* is what is left of the time on the link. It does not tell a message's own bytes from those that passed it.
- A reply in pages is not timed.
- The wait for the share includes the time in which the packet before was still leaving, so it is up to a tenth too long.
