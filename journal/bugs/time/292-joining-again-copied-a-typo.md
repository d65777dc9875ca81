# Bug 292: joining again copied a mistyped retention

**How it showed.** A coordinator was restarted with too short a retention, so a branch showed as down. Somebody ran `treetop join` again there, and the branch forgot its older counts for good.

**Found by** the tester of the operator's tools.

**Cause.** A branch forgets only by a retention that a coordinator shares ([bug 9](../store/009-a-mistyped-retention.md)). `join` replaced the branch's settings with that coordinator's, so one flag was both parties.

**Fix.** A machine that has been set up keeps its counters, hour and retention, and `join` names any that differ. With `--identity FILE`, `join` keeps its settings in `FILE.joined` for that purpose.
A machine that an earlier build joined with `--identity` has no such file, so the first repeat prints the coordinator's settings. It changes none by itself.

**Test.** `TestJoiningAgainDoesNotCopyAMistypedRetention` in `cmd/treetop`.

**Cost.** Joining again no longer carries a change of those settings to a branch. Edit its file, as the guide says.
