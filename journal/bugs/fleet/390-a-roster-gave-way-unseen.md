# Bug 390: a roster that had served gave way unseen to one that did not descend from it

**How it showed.** Four ways were left after [bug 341](341-a-leftover-roster.md). In three, exact answers left out a branch.

- A fleet began etcd with this build. A pilot's machine then joined it, with a version 2 of `368bc46` in its folder, and that replaced version 1.
- A lone coordinator that was never edited moved to etcd after a new one with a stale file. The order of their compressed bytes chose between the two of version 1.
- etcd lost its disk during an upgrade. The leftover was the first roster to reach it, and wrote off the fleet's roster and all stamps.
- etcd's roster was edited twice during an upgrade. The leftover became its rival, and every coordinator gave 503.

**Found by** the tester of the fix of bug 341, with real processes.

**Cause.** The check at a folder's first merge ran only if the folder's roster was the higher, etcd had one, and etcd's was not a version 1 of this build.

**Fix.** The check now runs whenever neither roster descends from the other, and the merge would keep no rival or the folder's has no history. A roster gives way in two cases.

- It is a version 1, and the other store lists or has heard every branch that it has served. etcd's must have been begun by a build with a history, and not have gone on for a day without the folder.
  If both are version 1 the folder's becomes version 2. A folder's version 1 also gives way if it has heard no branch, or etcd's was edited and has gone on for a day without it.
- It is the folder's, has no history, and the marks show that it is left over, as in bug 341. A day's lead is not enough for a store that this build began, also after its first file was applied again.

Otherwise the start fails, and says how to choose. A roster of `368bc46` that comes to an empty etcd gets a history of unknown versions, so it writes nothing off.
Any stamp of another roster then stops the answers, and a coordinator that has another stores it as a rival.

**Test.** `roster.TestWhichRosterAnUpgradeKeeps`, `TestALeftoverInAnEmptyEtcdWritesNothingOff`, `TestALeftoverInAnEmptyEtcdDoesNotCoverTheStampsOfAFirstFile`, `TestARosterThatCameToAnEmptyEtcdNeedsNoPerson`.

**Cost.** A person must choose if a new coordinator's file has served a branch that the old one never heard while it lacks one of the old one's, or has served for a day after the old one stopped, unless the old roster's history has that file.
After the loss of etcd above, questions get 503 until the right roster is stored again, or `treetop accept-roster` is run.
A lone folder of `368bc46` whose last change was `accept-roster`, and which has applied no file since its upgrade, looks like a leftover: after a move to an empty etcd, a stamp that it had written off stops the answers again.

**Limit.** [Bug 392](392-a-pilot-or-a-move.md). This fix caused bugs [420](420-a-refuted-file-was-promoted.md) and [422](422-a-stale-file-stops-a-move.md), and missed [421](421-two-first-rosters-raced.md).

**Tests that are gone.** Commit `88096316` took out all that this entry names.
