# Bug 4459: stalls make a slow link hold a rush up (open)

**How it showed.** `TestNoLinkHoldsARushUp -links 2400 -seed 7` fails on 12 links, with calls 7 to 14 s later than on an ideal link. Each has under 150 Kb/s up, or in the roster, and hosts that stall for up to 0.4 s or a network that does for 0.9 s. The share holds.

**Found by** a model that ran the sweep at a whole fleet's size.

**Cause.** Not traced. A stall may pass for a fall of the rate, which is then paid for from the rush's room.

**Fix.** None yet.

**Test.** `protocol.TestStallsDoNotMakeASlowLinkHoldARushUp` has six of those links, and is expected to fail.

**Cost, and what is left.** A question in such a rush waits for that link.
