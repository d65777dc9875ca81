# Bug 580: Equal requests on both sides of a rotation were lost (open)

**How it showed.** nginx's log was empty. One client sent the same request 250 times in a second, and logrotate ran after the first 100. The exact answer had 150 of them, and the wrong top key. Nothing had failed.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** The rotated file began like the live one and was shorter, so it passed for an early copy. The shipper told the two apart only if it had seen the first with lines while that was live.

**Fix.** A copy is younger than its original (`ship/twin.go`). A rotated file is the live one's twin if both begin with the same requests of one moment, and it was live at the last look, or is older and was written until the live file came.
A twin does not share the live file's cursor, nor the live file a twin's, whichever the shipper meets first.

**What is left.**

- With `copytruncate` the rotated file is a copy. The files are then as after logrotate's `copy`, or as between the two steps of `copytruncate`, where counting both would count twice.
- With no times of birth nothing shows which file is older.
- If the shipper is away until the next rotation, both files are rotated, and it takes one for a copy of the other. Comparing two rotated files was not tried. A compressed one has no birth of its own, and a spare copy would count twice.

**Tests.** `ship.TestEqualRequestsOnBothSidesOfARotationAreCounted`, `TestLateEqualRequestsInARotatedFileAreCounted` and `TestACopyOfOneSecondsRequestsIsNoTwin`.
`TestEqualRequestsAroundCopytruncateOrBeforeASecondRotationAreCounted` is marked as open.

**Cost.** Lines of one second count twice if a person renames the unread live file that has only those, and copies it back. While the live file has a twin, each look compares the two.
