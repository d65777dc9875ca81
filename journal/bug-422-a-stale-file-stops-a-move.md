# Bug 422: a stale file that never gave an answer can stop a move to etcd (open)

**How it shows.** A new coordinator begins etcd with a stale file. That lacks one of the lone coordinator's branches, and lists a retired one which still dials. The stamps make it outdated, so it gives 503.
The lone coordinator's start with `--etcd` then fails, since the rosters "were changed apart". The error's advice works, and no answer is wrong.

**Found by** the tester of the fix of [bug 390](bug-390-a-roster-gave-way-unseen.md), with real processes. Before that fix the order of their bytes chose between the two rosters.

**Why it is open.** The marks in etcd show that a branch was heard, but not whether the coordinator was outdated. Its doubts are only in its own folder.
No fix has been tried. To note no branch as heard while outdated would not be enough, since the retired branch can dial before any that has a stamp. etcd would have to keep the doubts.

**Test.** `roster.TestAStaleFileThatNeverAnsweredDoesNotStopAMove`.
