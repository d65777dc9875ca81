# A copy of only a header stopped being a witness

**How it showed.** A false alarm of [missed lines](110-false-alarm-of-missed-lines.md), with `renamecopy` and a log that starts each file with a header.

**Found by** the whole matrix of `TestRealLogrotate`: one of 12,960 combinations failed, and then about one of 140 runs of that one.

**The cause.** The newest rotated file had only the header, and the shipper knew it by its stretch. The server wrote a late line to the deleted original, the shipper read that, and was killed before the end of its look.
The file then no longer held the stretch. Such a file is known by its time, which the shipper had not noted.

**The fix.** The shipper also notes the time of the newest rotated file if that has only one line.

**Test.** `TestACopyOfOnlyTheHeaderStaysAWitnessWhenItsStretchGrows`.

**The cost.** None is known.

**Tests that are gone.** Commit `540b1430` took out `TestACopyOfOnlyTheHeaderStaysAWitnessWhenItsStretchGrows`.
