# Bug 349: an outdated coordinator applied its roster file at a start

**How it showed.** A coordinator knew that it lacked a roster, and refused edits. A restart applied an edit of its file all the same, and so gave the lost version's number to another roster.

**Found by** the tester of the fixes to the fleet's state, by reading.

**Cause.** The saved doubts were recalled after the file was applied.

**Fix.** They are recalled before. The start then only warns, unless the file is the very roster that is lacking.

**Test.** `e2e.TestAnOutdatedCoordinatorDoesNotApplyItsRosterFileAtAStart`.

**Cost.** Such an edit needs SIGHUP once the coordinator is current.
