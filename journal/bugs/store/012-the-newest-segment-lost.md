# Bug 12: a folder without its newest log file passed for sound

**How it showed.** With that file deleted, `treetop verify` found nothing, and the branch started with half of its batches.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** Each segment names the one before it, and nothing named the newest.

**Fix.** Before a segment takes an entry, the head of the one before it is marked as followed, and synced. A newest segment with that mark is damage, so the branch does not start, and names the missing file.

**Test.** `store.TestAFolderWithoutItsNewestSegmentIsNotSound`, and `TestDamage`, which now takes that file away too.

**Cost.** One more sync for each segment, and 12 bytes of its head. A folder of an older format has the mark only from its first write.
