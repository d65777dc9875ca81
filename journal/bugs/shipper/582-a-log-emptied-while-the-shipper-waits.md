# Bug 582: A log that was emptied while the shipper waited was lost unseen

**How it showed.** The branch was down, and the shipper ran. The log was empty or was rotated, gained 500 requests, and somebody made room with `> access.log`. The exact answer lacked them, with no sign.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** The shipper does not look at the files while it waits. It notices a lost file by its cursor, and this one had none.

**Fix.** After each failure it reads the live file's first lines. If they are new, it puts them on the outbox's backlog (`noteWaitingLines`). The next look admits a loss if no file begins with them.

A stopped shipper cannot do that. Nor can one see lines that come and go between two tries, which are up to 2.5 s apart, or a minute if the branch is paused. Both are cases of [bug 16](016-lines-lost-unseen.md).

**Test.** `ship.TestALogThatIsEmptiedWhileTheShipperWaitsIsAdmitted`.

**Cost.** One small read for each failure, and one write of the outbox for each new live file. The alarm is false if somebody edits the first lines of the unread log during the wait.

**Tests that are gone.** Commit `540b1430` took out `TestALogThatIsEmptiedWhileTheShipperWaitsIsAdmitted`.
