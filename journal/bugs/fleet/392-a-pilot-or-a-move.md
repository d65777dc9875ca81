# Bug 392: an old lone folder replaces a first roster that is right, if it knows all of its branches

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it shows.** A fleet begins etcd with a roster file, and never edits it. The folder of an earlier lone coordinator then joins, less than a day after it last heard a branch, or at any time if its history has that file.
If it lists or has heard every branch that the fleet has heard, its roster replaces the fleet's, with its branches and labels.
So does the stale file of a new coordinator that first ran without `--etcd`, if it heard only branches with no stamp, or was killed in the quarter of a second before it saved its doubts ([bug 420](420-a-refuted-file-was-promoted.md)).
In the other direction, a stale file that has all of the folder's branches, and one that was removed before it ever connected and has connected since, replaces the folder's roster with only a warning.

**Found by** reading, while [bug 390](390-a-roster-gave-way-unseen.md) was fixed.

**Why it is open.** A move to etcd in which a new coordinator starts first, with a stale file, leaves the very same two stores and the same stamps. There the folder's roster must win, and no person may be needed.
In the other direction, the two stores are those of a fleet that has outgrown its pilot, where etcd's roster must win.

**What was tried, and not kept.** etcd's version 1 gave way only if it had heard no branch. The first marked test passed. But branches dial a new coordinator at once, so three ordinary moves in `TestWhichRosterAnUpgradeKeeps` then failed at the start, and needed a person.
The other two marked tests still failed.
A second try refused the start whenever one roster was a version 1, their names differed, and both stores had heard a branch. Two of the three marked tests passed.
But ordinary moves then needed a person again, in `TestWhichRosterAnUpgradeKeeps` and `TestAMoveToAnEditedRosterThatHasHeardANewBranchNeedsNoPerson`.

**Test.** `roster.TestAPilotsRosterDoesNotReplaceAFirstRosterThatIsRight`, `TestAStaleFileThatRanWithoutEtcdDoesNotReplaceAFirstRosterThatIsRight` and `TestAStaleFileWithARemovedBranchDoesNotReplaceTheFoldersRoster`, all marked as expected to fail.

**Tests that are gone.** Commit `88096316` took out all that this entry names.
