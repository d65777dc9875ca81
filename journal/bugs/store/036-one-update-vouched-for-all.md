# One update vouched for the counters of a whole batch

**How it showed.** In a JSON batch, one update named `misses` and another did not. The second key got a hit ratio of 1. A second `Treetop-Partial-Counters` line, or a misspelt name in it, was ignored in the same way.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** The decoder reported only the counters that any update named. The branch read the first line of the header, and skipped names that it did not know.

**Fix.** The decoder also reports the counters that some update leaves out, and those count as partial. All lines of the header are read. A name that is neither a counter of the branch nor a default one is refused with 400. Default names pass because a shipper lists them at any branch.

**Test.** `TestAJSONUpdateThatLeavesOutMissesGivesNoHitRatio` and `TestPartialCountersAreNeverSilentlyIgnored`, in `internal/coordinator`.

**Cost.** A program that leaves a counter out of a JSON update to mean 0 now makes it partly counted, and must send the 0. One that lists a counter of its own as partial is refused by a branch without that counter.
