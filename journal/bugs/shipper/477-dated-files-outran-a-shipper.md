# Bug 477: Dated files with no live one could outrun a shipper with no sign

**How it showed.** nginx wrote straight to dated files. The shipper was away for longer than those are kept, and the files were all empty either when it stopped or when it came back. The exact answer lacked a deleted day.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** With no live file, `isOutrun` knew of a rotation only from a new file with lines, and only if an earlier one had had lines too.

**Fix.** Where there has never been a live file, any file that was made since the last look shows a rotation. A file that was there at that look and has been written since excuses that, but no other sign ([bug 484](484-a-ring-of-files.md)).

**Test.** `ship.TestDatedFilesThatOutrunAShipperAreAdmitted`.

**Cost.** The false alarm of [bug 110](110-false-alarm-of-missed-lines.md) now comes with such files too, if every one that the shipper knew is gone.

**Tests that are gone.** Commit `540b1430` took out `TestDatedFilesThatOutrunAShipperAreAdmitted`.
