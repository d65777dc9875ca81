# A late request takes no edge away

[The fifteenth check](../../checks/710-the-fifteenth-check.md) found missing branches unbounded in windows in which they had been heard, and loosened `window-bounded` on an inferred cause.
`TestALateRequestLeavesTheNewestEdgeDoubted` now shows that cause. A request that is later than clocks may differ confirms nothing, so its recap lacks the edges whose times are still provisional. That recap then replaced one that had them.

| Option | |
| --- | --- |
| The store trusts whatever any request has confirmed | Wrong: one coordinator's bad clock would vouch for another's windows. |
| The connection remembers what it has confirmed | A cut, which is what makes requests late, often ends it. |
| **The recap names such edges as doubted, and the record keeps those that it has at the same batch** | Chosen. The coordinator trusts only what it confirmed itself, and the branch still vouches that nothing else is amiss. A loss keeps none. |

A confirmed recap has no more bytes than before.

The lab's rule no longer waives the bound after a cut, a pause, or a slow link or disk. One exception is left, which is the product's own limit: a reading that was itself late confirms no *new* edge, and so is no witness. Earlier ones stand.
With the seed that had failed, 300548233, one run had 232 faults and 41 demands, and broke none. Faults run in real time, so that is no replay of the failure. Two new seeds had 35 more, and broke none.
