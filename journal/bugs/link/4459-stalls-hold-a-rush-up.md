# Bug 4459: stalls made a slow link hold a rush up

**How it showed.** `TestNoLinkHoldsARushUp -links 2400 -seed 7` failed on 12 links, with calls 7 to 14 s later than on an ideal link. Each has under 150 Kb/s up, or in the roster, and hosts that stall for up to 0.4 s or a network that does for 0.9 s. The share held.

**Found by** a model that ran the sweep at a whole fleet's size.

**Cause.** We had guessed that a stall passed for a fall of the rate. No rate fell. An acknowledgement with a long delay says that nothing new has reached the other end, so all older packets in flight were sent again at once.
After a stall they had only been held up. On six links that was 11 to 26 KB of a rush, which took it past the share.

**Fix.** Once a packet that was presumed lost in this way proves to have arrived, the end presumes no more for 20 s. Probes and later acknowledgements still show real losses.

| Of 2,400 links, seeds 7 and 11 | Links that fail: before | after | 90% of links are late by at most, s: before | after |
| --- | --- | --- | --- | --- |
| hosts that stall for 0.4 s | 7, 7 | 0, 0 | 4.2, 3.6 | 2.4, 2.2 |
| a network that stalls | 6, 2 | 0, 1 | 1.8, 1.7 | 1.3, 1.3 |
| 1% loss in bursts | 1, 2 | 1, 2 | 1.0, 1.0 | 1.0, 1.0 |

**Test.** `protocol.TestStallsDoNotMakeASlowLinkHoldARushUp`.

**Cost, and what is left.** For those 20 s, a message's lost last packet waits for a probe. The four links that still fail were not traced.
