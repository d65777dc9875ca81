# Bug 420: a stale file that had never given an answer became version 2

**How it showed.** A new coordinator with a stale file was first started without `--etcd`. The branches' stamps made it outdated, so it gave 503.
It was then started with `--etcd`, and its file replaced the fleet's version 1. Every coordinator gave exact answers that left out a branch.

**Found by** the tester of the fix of [bug 390](390-a-roster-gave-way-unseen.md), with real processes.

**Cause.** That fix made a folder's version 1 into version 2 if the folder had heard branches. An outdated coordinator hears them too, and a version 2 covers the very stamps that had refuted the file.

**Fix.** The start fails, and says how to choose, if the folder's saved doubts name another roster than its own. A promotion is now logged.

**Test.** `roster.TestAFileThatTheStampsRefutedIsNotPromoted`.

**Cost.** A person must move that `fleet.db` away. The folder does not give way by itself, since a right roster has the same doubt once a coordinator with a stale file has stamped one of its branches. That move needs a person too.

**Limit.** A folder that has heard branches and saved no such doubt is still promoted: [bug 392](392-a-pilot-or-a-move.md).

A tester then found that the error's advice could not be followed, since such a coordinator refuses `treetop roster`. It now names the `--roster` file for that case (`coordinator.TestTheAdviceForRostersThatWereChangedApartCanBeFollowed`).

**Tests that are gone.** Commit `88096316` took out `TestAFileThatTheStampsRefutedIsNotPromoted`. Commit `02d567ec` took out `TestTheAdviceForRostersThatWereChangedApartCanBeFollowed`.
