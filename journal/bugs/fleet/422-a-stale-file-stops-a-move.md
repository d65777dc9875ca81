# Bug 422: a stale file that never gave an answer can stop a move to etcd

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it shows.** A new coordinator begins etcd with a stale file. That lacks one of the lone coordinator's branches, and lists a retired one which still dials. The stamps make it outdated, so it gives 503.
The lone coordinator's start with `--etcd` then fails, since the rosters "were changed apart". The error's advice works, and no answer is wrong.

**Found by** the tester of the fix of [bug 390](390-a-roster-gave-way-unseen.md), with real processes. Before that fix the order of their bytes chose between the two rosters.

**Why it is open.** The marks in etcd show that a branch was heard, but not whether the coordinator was outdated. Its doubts are only in its own folder.
To note no branch as heard while outdated would not be enough, since the retired branch can dial before any that has a stamp.

**What was tried, and not kept.** etcd's roster record kept the digest of each roster that a stamp had shown, and etcd's version 1 gave way to a folder with such a roster. The marked test passed.
But a doubt does not show that the roster never gave an answer. A fleet that has served on its first roster has the same doubt once a branch of its pilot is switched on.
The pilot's folder then replaced the fleet's roster, and covered its stamps, so exact answers would leave out a branch. A start that fails with advice is better than that.
To tell the two apart, every coordinator would have to write to etcd before its first answer. Earlier builds do not, and one that loses etcd just after its start could not answer.

**Test.** `roster.TestAStaleFileThatNeverAnsweredDoesNotStopAMove` is expected to fail. `TestAPilotsStampDoesNotLetItsFolderReplaceTheFleetsRoster` passes, and failed with that attempt.

**Tests that are gone.** Commit `88096316` took out all that this entry names.
