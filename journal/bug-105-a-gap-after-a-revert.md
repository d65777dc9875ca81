# Bug 105: after a revert with memory, a plain producer's gap passes for its mistake

**How it shows.** A machine is reverted with its memory, and loses batches that no coordinator saw. A producer that does not send `Treetop-Numbering` gets 409, but the branch does not count itself behind.
If the producer replays, totals are right again, but those batches count in the window of their replay.

**Cause.** The process remembers applying that producer's last batch, so the gap looks like a number that was skipped by mistake.

**What was tried.** Taking every gap for a loss would let one mistaken request cost a branch its windows and, if it has a producer that has finished, need `accept-loss`. Both checks of the promises send such requests.
[Bug 26](bug-26-reverted-with-memory.md) mends this for producers that send `Treetop-Numbering: remembered`, and for batches that a coordinator has seen. The rest is open.

**Test.** `coordinator.TestAfterARevertWithMemoryAPlainProducersGapShowsALoss`, which is marked as expected to fail.
