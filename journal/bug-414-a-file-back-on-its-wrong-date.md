# A file that was dated ahead counts again if it comes back on those dates (open)

**How it shows.** A rotated file starts with lines that a clock dated ahead, and a backup has them. The file is out of sight when a new outbox goes on from that backup's bookmark.
It comes back when the true date is between its first line and the latest that the wrong clock wrote. Its lines then count again.

**Found by** reading the fix to [bug 411](bug-411-a-clock-ahead-in-a-bookmark.md), which opened it.

**The cause.** A bookmark has only one latest time. By its own time, such a file looks like one that was written and rotated while the shipper was away.

**What was tried.** Doubting all such files was bug 411: every long outage needed a person, for as long as the clock had been ahead. The shipper does doubt the file before those dates and after them.
A bookmark that listed each stretch could tell the two apart. That was not tried.

**Test.** `TestAFileThatWasDatedAheadDoesNotCountAgainOnThoseDates`, which is marked.
