# Bug 484: A ring of reused files outran the shipper with no sign

**How it showed.** nginx wrote straight to a file for each day of the week, which was emptied when its day came again. The shipper was away for longer than that. The exact answer had 150 of 250 requests, and did not say that it was partly counted.

**Found by** the tester of the fix of [bug 477](477-dated-files-outran-a-shipper.md), with real programs. No build that was landed had it.

**Cause.** That fix took any old file that had been written since the last look to show that nothing newer was gone. So it also silenced the older check.

**Fix.** Such a file now excuses only the alarm that that fix added.

**Test.** `ship.TestARingOfFilesThatOutrunsAShipperIsAdmitted`.

**Cost.** A false alarm of earlier builds is back, for an empty file that gained lines while the one before it was deleted. That case of `TestDatedFilesThatOutrunAShipperAreAdmitted` is marked as [bug 110](110-false-alarm-of-missed-lines.md).

**Tests that are gone.** Commit `540b1430` took out all that this entry names.
