# Bug 4456: losses on TCP dropped healthy shops

**How it showed.** With the kernel's TCP, 600 ms and 5% loss, 11 to 18% of answers lacked a healthy shop. Now 145 of 145 were exact, after 2.0 s at the median and 6.9 s at worst.

**Found by** a model testing links on the kernel's own networking.

**Cause.** A segment that is lost again holds up all behind it. That passed for unanswered probes, for a call's silence, for a long round trip, and for a link that had slowed to 8 Kb/s.

**Fix.** All four allow for `End.streamPatience`: three repairs of one segment with TCP's doubling wait, which is seven round trips and 1.4 s.

**Test.** `protocol.TestLossesOnAStreamAreNoEvidenceAgainstTheBranch`. `TestADeadBranchOnAStreamIsFoundSilent` bounds the wait.

**Cost, and what is left.** A shop on TCP that dies without a word holds up the questions under way for longer: up to 8 s at 600 ms. A fourth loss of one segment can still drop a shop. UDP is unchanged.
