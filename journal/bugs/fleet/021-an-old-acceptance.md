# Bug 21: an old disk's accepted loss excused a newer one

**How it showed.** A loss was accepted on one disk, and a coordinator did not hear of it. Another disk took more batches, which that coordinator counted. Then the first disk came back, and was counted without them.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** A higher generation outranked any mark, whatever the acceptance had been about.

**Fix.** An acceptance names the epochs that it forgives, and any other mark still binds. [Journal 205](../../decisions/fleet/205-what-an-acceptance-forgives.md) has the design. A mark's tips ([bug 19](../store/019-lost-numbers-used-again.md)) are forgiven by the same rule.

**Test.** `e2e.TestAnOldDisksAcceptedLossDoesNotExcuseANewerOne`, `roster.TestNoHistoryHidesALossAndOneAcceptanceEndsAny`.

**Cost.** Marks name their epochs, and journal 205 measured that. Where two histories cannot be ordered, the loss must be accepted again.
