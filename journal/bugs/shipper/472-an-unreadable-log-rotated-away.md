# Bug 472: A log that the shipper could not read was rotated away with no sign

**How it showed.** logrotate began to create files that the running shipper could not open, on a day when the log was empty. Somebody mended the mode after the first of them had been deleted. `not_fed` ended, and the exact answer lacked the top key.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** The shipper skips its check for an outrun log if it has seen each new file listed. It did so even if it could not read them.

**Fix.** A look that meets an unreadable file no longer counts as following the log. The shipper then makes the same check as after a restart.

**Test.** `ship.TestAnUnreadableLogThatIsRotatedAwayIsAdmitted`.

**Cost.** The false alarm of [bug 110](110-false-alarm-of-missed-lines.md) can also come after files were unreadable for over a minute.

**Tests that are gone.** Commit `540b1430` took out `TestAnUnreadableLogThatIsRotatedAwayIsAdmitted`.
