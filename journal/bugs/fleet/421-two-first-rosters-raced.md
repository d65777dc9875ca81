# Bug 421: two first rosters that reached an empty etcd together were chosen by their bytes

**How it showed.** A lone coordinator that was never edited and a new one with a stale file started on an empty etcd, within 10 ms of each other. After an upgrade from `368bc46`, exact answers left out a branch.

**Found by** the tester of the fix of [bug 390](390-a-roster-gave-way-unseen.md), with real processes.

**Cause.** The check at the first merge found etcd empty, but the folder's roster reached etcd only in a later write. The file came in between, so nothing compared the two.

**Fix.** The check itself stores the folder's roster, on the condition that etcd still has none. Otherwise the coordinator loads again, and compares the two.

**Test.** `roster.TestAFileThatReachesAnEmptyEtcdJustBeforeAFolderGivesWay`.

**Cost.** One more write at a move to an empty etcd. The coordinator that loses the race starts a second later.

**Tests that are gone.** Commit `88096316` took out `TestAFileThatReachesAnEmptyEtcdJustBeforeAFolderGivesWay`.
