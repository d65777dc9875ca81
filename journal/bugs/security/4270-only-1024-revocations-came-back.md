# Bug 4270: one branch brought back only 1,024 revocations

**Found by** a model testing large sizes.

**How it showed.** After a restore of `fleet.db` and `accept-roster`, 980 of 1,300 revocations came back. A revoked machine was admitted and counted.

**Cause.** A reply shows 16 receipts, and the coordinator never asked for the rest before it replaced them with its own.

**Fix.** After a full reply it asks again at once, naming those that it has seen, and replaces none until a reply has room to spare.

**Test.** `TestOneBranchBringsBackMoreRevocationsThanOneReplyHolds`.

**Cost.** One round trip for each 1,024 lost revocations.
