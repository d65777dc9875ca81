# Bug 228: knocks could fill a link

**How it showed.** A branch knocks for each new producer, and for each batch that it refuses while it is behind. At 250 knocks a second they took 98% of a link of 128 Kb/s.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** A knock is a signal, and signals do not wait for room in the share. The others are spaced by the link's rate, but a knock left as often as the branch's producers caused one.

**Fix.** Knocks are spaced as other repeated signals are. Those that come sooner are sent as one.

**Test.** `TestKnocksKeepToTheShare`. `TestTheLastKnockIsHeardOnALossyLink` shows that none is forgotten.

**Cost.** A knock that follows another may wait for a moment.
