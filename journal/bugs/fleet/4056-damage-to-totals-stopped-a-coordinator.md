# Bug 4056: damage to the stored totals killed a coordinator, or ended all storing

**Found by** a model testing guards.

**How it showed.** One flipped bit took a coordinator past 1 GiB at each start. A damaged file that was moved away, as the log advised, was not made again.

**Cause.** bbolt trusts its pages, and the store kept the moved file open.

**Fix.** A checksummed file for each period: [decision 4051](../../decisions/fleet/4051-a-file-for-each-period.md).

**Test.** `TestDamageCostsOneRecordUntilThatIsAddedAgain`, `TestAFolderThatIsMovedAwayIsMadeAgain` and `TestDamageToAFileOfTheFirstFormatCostsOnlyTheRecordsThatItHits`.

**Cost.** See the decision.
