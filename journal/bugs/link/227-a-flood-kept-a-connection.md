# Bug 227: a flood let a stranger keep a connection

**How it showed.** A stranger had won the race with a hello, and used up the coordinator's limit on answers with rubbish. The connection never came back to the branch.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** Only the challenge of a new packet was spared from that limit, and the branch's own packets all came second.

**Fix.** Challenges no longer count against it. Only a genuine packet draws one.

**Test.** `TestAFloodOfRubbishDoesNotLeaveAStrangerTheConnection`.

**Cost.** Someone who has recorded a packet of an open connection can draw a challenge, of about the same length, with each copy that they send from another address.
