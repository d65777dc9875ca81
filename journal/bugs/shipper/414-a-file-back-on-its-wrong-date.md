# A file that was dated ahead counted again if it came back on those dates

**How it showed.** A rotated file starts with lines that a clock dated ahead, and a backup has them. The file is out of sight when a new outbox goes on from that backup's bookmark.
It comes back when the true date is between its first line and the latest that the wrong clock wrote. Its lines then counted again.
So they did on any date if the outbox was lost twice, since the second one's bookmark said nothing of that file.

**Found by** reading the fix to [bug 411](411-a-clock-ahead-in-a-bookmark.md), which opened it.

**The cause.** A bookmark had only one latest time. By its own time, such a file looks like one that was written and rotated while the shipper was away.

**The fix.** A bookmark also names the stretches that are dated after the newest, in a Bloom filter of their first lines. On those dates the shipper doubts a new rotated file that is in the filter.
An outbox that has gone on from such a bookmark passes the filter on in its own, until the dates have passed. If an earlier build made the bookmark, any such file is doubted.

**Test.** `TestAFileThatWasDatedAheadDoesNotCountAgainOnThoseDates` and `TestAClockThatWasAheadPutsOnlyItsOwnFilesInDoubt`.

**The cost.** Such a bookmark is 63 bytes longer, and the outbox's header gains `OthersStrayed`. Earlier builds ignore both.
A file that was rotated while the shipper was away can be doubted wrongly, until those dates have passed: about one in 300 if ten files were dated ahead, and one in 20 if thirty were.
After a bookmark of an earlier build with such dates, every such file is, as in bug 411. Each needs `--count-file`.

**Tests that are gone.** Commit `540b1430` took out all that this entry names.
