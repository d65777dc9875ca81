# Bug 900: a follower counted copies again

**How it showed.** `copied-old-logs-count-again`, `edit-counts-lines-again` and `neighbour-log-counted-twice` gave counts above the truth.

**Found by** a model testing logs.

**Cause.** Files older than 16 marks were known only by their modification time. An edited file was known only by its times. Another port's log has the name of a rotated file.

**Fix.** The follower keeps the first requests of 400 more files, and any still older file is a gap. A file that replaces another, starts with the same keys and has a time that no new file could have, is skipped as far as the other was read. A name with a port is left out if it has a shipper or a writer. To skip all of any rewritten file would lose honest lines at each `copytruncate`.

**Test.** `ship.TestACopyOfAForgottenFileDoesNotCountAgain`, `TestLinesWhoseTimesAreEditedDoNotCountAgain` and `TestAnotherPortsLogIsNoRotatedFile`. The second replaces a test that asserted the double count.

**Cost, and what is left.** Up to 5 KB more in the outbox's state. A shipper with no lease that starts before its neighbour's still takes that log for its own.
