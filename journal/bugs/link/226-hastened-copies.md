# Bug 226: a stranger's copies made a link seem slow

**How it showed.** A stranger with a shorter way to the coordinator sent copies of one in eight of a branch's packets, from its own address. A reply that needs 0.8 s of the link took 42 s.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** A genuine packet was used wherever it came from. All those that a copy had overtaken counted as lost, so the branch lowered its rate.

**Fix.** A coordinator uses packets only from the connection's address, and from one other that has answered a challenge. A stranger who forges addresses is left to [bug 120](120-a-raced-hello.md).

**Test.** `TestAStrangerWhoHastensSomePacketsDoesNotSlowALink`.

**Cost.** After a NAT has moved a branch, its packets of one round trip are sent again.
