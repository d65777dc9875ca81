# Bug 497: a restored folder kept a shorter retention for the fleet's

**How it showed.** The fleet's retention was lengthened, and a backup from before that was restored. One start with the branch's former flag then erased five of its six keys, though the coordinator refused it.

**Found by** the tester of the fix of [bug 490](490-a-join-copied-a-mistyped-retention.md), with real processes.

**Cause.** That fix kept the backup's policy for 7 days, even if that one forgot more. A stale flag then matched it, and passed for the fleet's word.

**Fix.** A restored or moved folder takes a policy at once if that forgets nothing that the old one keeps.

**Test.** `store.TestALongerRetentionIsTakenAtOnce`.

**Cost.** None.
