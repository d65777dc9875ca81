# Bug 28: a replay that showed no gap moved batches to another window

**How it showed.** A branch lost its disk while its link was down. A producer asked for the expected batch and replayed from there. The branch never knew of a loss, and served those batches in the hour of their replay.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** The branch had the mark's numbers again before any coordinator saw it.

**Fix.** The replay is in another run than the batches that the coordinator saw ([bug 19](019-lost-numbers-used-again.md)). The branch is told of the mark's tip, finds that the digests agree, and gives up its windows from where the histories parted until then.

**Test.** `e2e.TestAReplayThatShowsNoGapMovesNoBatchToAnotherWindow`.

**Cost.** Such a branch is behind for one round trip, and loses its windows up to the time that it connects.
