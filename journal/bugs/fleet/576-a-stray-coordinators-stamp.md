# Bug 576: a stray coordinator's stamp stops all answers

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** A branch was tried out with a coordinator of the fleet's authority, whose folder was then thrown away. Once the real fleet added that branch, every question got 503 until `accept-roster`.
So it did after a lost disk, when a new branch dialled the empty coordinator first and `fleet.db` was then put back. No answer was wrong.

**Found by** the tester of the fix of [bug 511](511-an-early-edit-buried-version-1.md), on real processes. That fix causes it.

**Cause.** The branch has the stamp of a version 1 that the fleet never had. That is also all that shows a lost first roster.

**The advice.** The 503 now says that such a stamp may be only a stray coordinator's, and that nothing is lost then (`roster.TestAStampThatMayBeAStrayCoordinatorsIsCalledSo`).

**Tried, and undone.** A coordinator that waited for witnesses left no stamp of a bare version 1. That ended the second case. But its tester had a new fleet lose its disk in those 25 s, and start again on a stale file.
Answers were then exact without a branch, for good, where they had been 503.

**Why it stays.** A stray coordinator must leave stamps as any other does. The ledger has the same bytes in both cases. Undoing the fix would bring back exact answers that lack a branch for good, which is worse.

A thief of `coordinator.pem` can do the same once after `rotate --stolen`, since [a true stamp can have the same bytes](326-stamps-after-a-theft.md).

**No fix seems possible.** A trial and a lost first store take the same steps, and differ only in what their operator meant. So they leave the same records, whichever we keep. A thief has the key, and can seal any record that the fleet could have made and lost.
A record of the store's last stamp would not help, since it can go back with the store. What is left is the refusal that we have, and one command ends it. A trial that shares the fleet's [note](1363-no-stamp-beside-the-identity.md) is itself outdated, and leaves no stamp.

**Test.** `roster.TestAStrayCoordinatorsStampLooksLikeALostStores` and `TestAThiefsStampLooksLikeThatOfALostChange`. A second reader found that each plays only one history, so they are no twins yet. The bug stays open, and `TestAStrayCoordinatorsStampStopsNoAnswers` and `TestAThiefsStampStopsNoAnswers` are expected to fail.

**Tests that are gone.** Commit `88096316` took out `TestAStampThatMayBeAStrayCoordinatorsIsCalledSo`.
