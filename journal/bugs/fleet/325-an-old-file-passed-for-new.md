# Bug 325: a start applied an old roster file over confirmed changes

**How it showed.** A plain restart put an old `--roster` file back in force, and exact answers left out a confirmed branch. The file had been edited, and its text stored by other means.
Then over 256 edits followed, or another coordinator's file went back and on again, or the history had been made by `368bc46`.

**Found by** the tester of the core and the tester of the operator's tools, each with real processes.

**Cause.** The mend of [bug 4](004-old-roster-file.md) took a file for new if the roster's history lacked its text. That history is bounded, is emptied by `accept-roster`, and was not kept at first.

**Fix.** A start now needs proof. Each coordinator notes the version that its file last matched, and applies an edit only while that version, with that text, is in force, or if the file's version line names the version in force.
An old disk has an old note, which fails that test. A running coordinator renews its note when a new version has the text of its file, so coordinators with the same file may restart in any order, and a roster that was only renumbered is no obstacle.
A folder of an earlier build has no note. For its first start, see [bug 328](328-an-upgrade-without-history.md).

**Tests.** `roster.TestAStartAppliesOnlyAnEditOfTheVersionInForce` and `e2e.TestARestartDoesNotApplyAnEditedFileOverAnotherChange`. `e2e.TestEitherCoordinatorAppliesAnEditOfTheirRosterFile` guards what worked before.

**Cost.** After a change over HTTP or by a different file, an edit without a current version line needs SIGHUP: a restart only warns. The record `roster-file` has 8 more bytes. The file is read once for each new version.
