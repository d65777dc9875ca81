# Bug 587: an empty disk confirmed invitations and joins during its wait for witnesses

**How it showed.** A lone coordinator lost its disk. Before any branch had dialled, it confirmed two invitations and a join. It then proved outdated, and the newest `fleet.db` was put back. The withdrawn invitation worked again, and the machine that the join had replaced was counted.

**Found by** a tester of the operator's tools, with real processes.

**Cause.** The fix of [bug 565](565-an-outdated-coordinator-confirmed-changes.md) made them wait only on a disk that has marks.

**Fix.** They wait whenever witnesses are awaited, as the reply to an unwitnessed revocation does.

**Test.** `e2e.TestAnInvitationOnAnEmptyDiskIsNotMadeBeforeTheWitnessesHaveCome`. With real processes both invitations now wait, and get 503.

**Cost.** A new fleet's first invitation waits until the coordinator is ready. That is about 4 s after its start, or 25 s if its certificate is over an hour old.

**What is left.** With a younger certificate and no branch in those 4 s, an empty disk passes for a new fleet's. That is [bug 100](100-a-change-without-a-witness.md).
