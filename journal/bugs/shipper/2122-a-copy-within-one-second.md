# Bug 2122: a copy within one second passes for traffic

**How it showed.** A client fetched the same three URLs twice in a second, and the log was rotated between. A first run left out one round, with a gap (`poller-across-rotation-is-a-copy`).

**Found by** a model testing access logs and imports.

**Cause.** The fix of [bug 1902](1902-overlapping-files-at-a-first-run.md) took any three lines that end one file and start the next for a copy.

**Fix.** Those lines must have more than one time.

**A limit.** Lines of one time that a person has copied count twice, unless 64 of them differ and are not the rounds of a poller ([bug 2702](2702-a-copy-with-no-times.md)). A client that asks twice across a rotation leaves the same bytes, and only that is plain use.

No record of ours could tell the two apart. The files were written before the shipper's first run, so we were not there to keep one. Their inodes and times show nothing either: compressing or moving honest logs makes new files too.

**Test.** `ship.TestRequestsRepeatedAcrossARotationAreTheTwinOfACopy` makes both histories, compares their files, and demands the honest one's exact counts.

**Cost.** Up to a chunk of shared lines is parsed once more.
