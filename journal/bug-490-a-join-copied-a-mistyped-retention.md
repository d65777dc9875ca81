# Bug 490: a new machine forgets by a mistyped retention that it has from its join

**How it showed.** A branch's machine was replaced while the coordinator ran with a retention of 5 hours for 840. The restored branch forgot its history within seconds, and the nightly backup replaced the only copy.

**Found by** the tester of the operator's tools.

**Cause.** A branch forgets only by a retention that a coordinator shares ([bug 9](bug-09-a-mistyped-retention.md)). A new machine has its own from `treetop join`, so one flag is both parties. [Bug 292](bug-292-joining-again-copied-a-typo.md) spared only a machine that had been set up.

**Fix, for a restore.** The backup has the policy that the fleet last shared. A restored folder takes no other until 7 days after its loss has ended, and forgets nothing meanwhile. Its backups therefore lack nothing either.
Once the coordinator is mended the branch is `settings_differ`, which brings a person to it. If the backup's own policy is shared first, the wait is over, and a later change acts at once.

To refuse the nightly backup instead would not have kept the branch's counts. It would also have stopped the backups after each deliberate change.

**Fix, for a folder that is moved.** A join that copies the retention notes its value and the time beside the identity, in `FILE.copied`. While the branch runs with that value,
a folder that has another retention takes no new policy until 7 days after the join. A new folder has no policy, so it takes the first match as before.

**Still open.** Either folder forgets if the flag is still wrong after the 7 days. A moved one forgets at once if an earlier build made the join or recorded no policy, or the machine's clock was a week behind at the join.
To wait without limit would need a person whenever a folder is from before a deliberate change, since it has the same bytes, flags, note and hellos as after a typo. Only a join that asks a person for the retention would be a second party.

**Test.** `store.TestARestoredFolderForgetsNothingByAMistypedRetention` and `TestABackupFromBeforeAChangeOfRetentionNeedsNoPerson`. For a move, `TestAMovedFolderForgetsNothingByAMistypedRetention` and `TestJoiningAgainDoesNotCopyAMistypedRetention` in `cmd/treetop`.
`TestAMistypedRetentionThatStandsForOverAWeekForgetsNothing` and `TestAFolderThatIsMovedAfterAJoinWithNoNoteForgetsNothing` are the open parts.

**Cost.** A backup that has another retention or hour than the fleet, or is from a build that recorded none, frees no key for 7 days. If that branch is full, raise its limit. `state` gains `policy_restored`.
So does a folder that is moved to a new machine across a deliberate change, counting from the join. To delete `FILE.copied` and restart ends that wait.
