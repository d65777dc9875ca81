# Bug 490: a new machine forgets by a mistyped retention that it has from its join

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** A branch's machine was replaced while the coordinator ran with a retention of 5 hours for 840. The restored branch forgot its history within seconds, and the nightly backup replaced the only copy.

**Found by** the tester of the operator's tools.

**Cause.** A branch forgets only by a retention that a coordinator shares ([bug 9](009-a-mistyped-retention.md)). A new machine has its own from `treetop join`, so one flag is both parties. [Bug 292](../time/292-joining-again-copied-a-typo.md) spared only a machine that had been set up.

**Fix, for a restore.** The backup has the policy that the fleet last shared. A restored folder takes no other until 7 days after its loss has ended, and forgets nothing meanwhile. Its backups therefore lack nothing either.
Once the coordinator is mended the branch is `settings_differ`, which brings a person to it. If the backup's own policy is shared first, the wait is over, and a later change acts at once.

To refuse the nightly backup instead would not have kept the branch's counts. It would also have stopped the backups after each deliberate change.

**Fix, on a machine that has joined.** A join that copies the retention notes its value and the time beside the identity, in `FILE.copied`. While the branch runs with that value,
a moved or restored folder that kept more takes no new policy, and the log says why. That wait first ended 7 days after the join, and a flag that was still wrong then erased the history.
It now has no limit, since time is no second party. A person ends it by mending the flag, or by deleting the note and restarting.

- A folder of an earlier build has no policy. It waits too if it has batches from over a day before the join. Midnights date those, so it takes two days to be sure. A new folder takes the first match as before.
- Only a person deletes the note, so it also holds up a later return to the copied value. At first the branch deleted it once a coordinator shared another retention. A tester then lost a history by joining again while the old process ran, and that was undone.

With real processes and an hour of 1 s, a folder was moved to a machine that had joined with 5 s for 840. After nine such days the flags were mended. The old key was gone on `0e3b8df`, and is now kept.

**Fix, with no note.** An earlier build's join left none. A folder that its birthmark shows to be a copy now waits 7 days, as a restored one does.

**Still open** after such a join: at once if nothing shows that the folder has moved, and otherwise after the 7 days. That build wrote the very settings that a person writes for a deliberate change, so no later one can tell the two apart.
We tried taking every shorter retention for a copied one. The marked test passed, but no deliberate change freed a key any more, and three tests of that failed.
We also tried taking the limit off the 7 days, for a restored or copied folder alone. Its marked test passed, but `TestABackupFromBeforeAChangeOfRetentionNeedsNoPerson` and `TestAFolderThatIsKnownForACopyForgetsNothingForAWeek` failed.
A backup from before a deliberate shortening then never freed a key again, so its branch would fill up. With no note to delete, a person has no way to agree.
A new folder also forgets by the retention that it joined with. It has no other to go by, and neither has the first branch of a new fleet.

**Test.** `store.TestARestoredFolderForgetsNothingByAMistypedRetention` and `TestABackupFromBeforeAChangeOfRetentionNeedsNoPerson`. For a move, `TestAMovedFolderForgetsNothingByAMistypedRetention`, `TestAMistypedRetentionThatStandsForOverAWeekForgetsNothing`,
`TestAMovedFolderThatHasNoPolicyForgetsNothingByACopiedRetention` and `TestAFolderThatIsKnownForACopyForgetsNothingForAWeek`. In `cmd/treetop`, `TestJoiningAgainDoesNotCopyAMistypedRetention`.
`TestAFolderThatIsMovedAfterAJoinWithNoNoteForgetsNothing` and `TestAFolderThatIsRestoredAfterAJoinWithNoNoteForgetsNothing` are the open parts.
One test used to demand that a moved folder forgets after the 7 days, with the very inputs under which a marked one forbade it. It is now `TestAFolderThatIsMovedDuringAChangeOfRetentionForgetsOnceAPersonAgrees`.

**Cost.** A backup or a copy that has another retention or hour than the fleet frees no key for 7 days, nor does a backup from a build that recorded none. If that branch is full, raise its limit. `state` gains `policy_restored`.
A folder that comes to a newly joined machine across a deliberate shortening, or from a build that recorded no policy, frees no key until a person deletes the note. It is counted meanwhile, but may fill up.
So may a new folder that takes batches before it meets a coordinator, if the machine's clock was over a day ahead at the join.

**Tests that are gone.** `TestAFolderThatHasMetNoCoordinatorForgetsNothingByAShorterRetention` has replaced `TestAMovedFolderForgetsNothingByAMistypedRetention`. `TestAFolderThatHasMetNoCoordinatorForgetsNothingByAShorterRetention` has replaced `TestAMovedFolderThatHasNoPolicyForgetsNothingByACopiedRetention`. `TestAFolderForgetsNothingByAMistypedRetention` has replaced `TestARestoredFolderForgetsNothingByAMistypedRetention`. Commit `d4c93f35` took out `TestABackupFromBeforeAChangeOfRetentionNeedsNoPerson`, `TestAFolderThatIsKnownForACopyForgetsNothingForAWeek`, `TestAFolderThatIsMovedAfterAJoinWithNoNoteForgetsNothing`, `TestAFolderThatIsMovedDuringAChangeOfRetentionForgetsOnceAPersonAgrees`, `TestAFolderThatIsRestoredAfterAJoinWithNoNoteForgetsNothing` and `TestAMistypedRetentionThatStandsForOverAWeekForgetsNothing`.
