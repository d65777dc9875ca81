# Bug 842: overtaken packets left a healthy branch out

**How it showed.** In the case `reordering-drops-healthy-branch`, a link with 5 ms of jitter and no loss was `late` in 85% of answers.

**Found by** a model testing headquarters.

**Cause.** A packet that one acknowledgement lacked counted as lost for good. Nine of those made the link slowed. They lowered its rate too.

**Fix.** The repair still leaves at once. The packet is held against the link only if it is still missing 100 ms after it was due, and the rate gets back the bytes of one that comes after all.

**Test.** `protocol.TestOnlyLossesSlowALinkThatReorders`. At 2 Mb/s with 50 ms of jitter, the link was slowed at 576 of 600 looks and rated at 179 Kb/s. Now it is never slowed, and has 1,799.

**Cost.** A link that really loses packets is called so 100 ms and one acknowledgement later.
