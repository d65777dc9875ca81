# Bug 1271: a second move counted the first one's file again

**How it showed.** A shop went back from its spool to its log, and moved again beside the old `LOG.before-spool`. Its lines counted twice, beside a gap.

**Found by** a model testing logs.

**Cause.** The shipper took any file of that name for the log's last.

**Fix.** One that is older than the followed file is not read.

**Test.** `ship.TestTheFileOfAnEarlierMoveDoesNotCountAgain`.

**Cost, and what is left.** Such a move is still a gap, since the set-up takes it for one that was cut short.
