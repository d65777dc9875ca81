# Bug 341: an upgrade put a leftover roster in place of etcd's first one

**How it showed.** Under `368bc46` a lone coordinator had its roster edited. The fleet then moved to etcd with a fuller roster, and a new coordinator started first, so that was version 1.
At the upgrade the forgotten version 2 in `fleet.db` replaced it at every coordinator, and exact answers left out a branch. If both had version 1, the order of their compressed bytes decided.

**Found by** the tester of the operator's tools, with real processes.

**Cause.** The check of [bug 1](001-move-to-etcd.md) let any roster replace a version 1, taking that for the file of a coordinator that had only just started.

**Fix.** That now holds only if a build with a history began etcd's roster, which the record of applied files shows. Otherwise the marks decide.
The folder's roster is a leftover if etcd has heard a branch over a day after the folder last did. It is one too if etcd has heard a branch no less lately, has all of the folder's branches, and has heard one more that the folder never knew.
Then etcd's roster stays, the log says so, and the other is kept in `fleet.db` as `leftover-roster`. The folder's marks and revocations are merged as before. In any other case the start fails, and says how to choose.

**Test.** `roster.TestWhichRosterAnUpgradeKeeps`.

**Cost.** A person must choose if the move to etcd was begun under `368bc46` less than a day before the upgrade, and the rosters differ in any other way. The same goes for a coordinator that was still running without etcd.
Edits in a leftover roster are not brought back, as they were not under `368bc46`.

[Bug 390](390-a-roster-gave-way-unseen.md) closed four holes in this fix.

**Tests that are gone.** Commit `88096316` took out `TestWhichRosterAnUpgradeKeeps`.
