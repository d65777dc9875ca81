# Bug 1302: A move of Varnish miscounted what was under way

**How it showed.** A miss of 40 MB that was being sent during a move counted no `bytes_missed`, if the old log had just been rotated. An ESI page of four objects of 1,000 bytes counted 5,000 for the page, its last part again, and none for its first two.

**Found by** a model mending [947](947-a-move-of-varnish-lost-bytes-or-requests.md).

**Cause.** Only the old log's last request made a cut. And that log has no line for a part, so parts that ended before the cut were in neither file.

**Fix.** A move always notes a cut, at first at the ring's end. Parts that ended before it wait for their page, and are written with it. A missed page counts only its own text.

**Test.** `deploy.TestAMissUnderWayAtAMoveFromAnEmptyLogCountsItsBytes` and `TestAnESIPageUnderWayAtAMoveCountsEachPartOnce`.

**Cost, and what is left.** A part that the ring has overwritten before the logger starts is not counted.
