# Bug 105: after a revert with memory, a plain producer's gap passes for its mistake

**How it shows.** A machine is reverted with its memory, and loses batches that no coordinator saw. A producer that does not send `Treetop-Numbering` gets 409, but the branch does not count itself behind.
If the producer replays, totals are right again, but those batches count in the window of their replay.

**Cause.** The process remembers applying that producer's last batch, so the gap looks like a number that was skipped by mistake.

**What was tried.** Taking every gap for a loss would let one mistaken request cost a branch its windows and, if it has a producer that has finished, need `accept-loss`. Both checks of the promises send such requests.
[Bug 26](bug-26-reverted-with-memory.md) mends this for producers that send `Treetop-Numbering: remembered`, and for batches that a coordinator has seen. The rest is open.

**Why the rest cannot be mended.** Take two runs. In one, a producer sends batch 1, then 3 too early, gets 409, and sends 2 and 3. In the other it sends 1 and 2, the machine is reverted, and it sends 3, gets 409, and sends 2 and 3.
The branch has the same memory and gets the same requests in both, with the same contents. It is right to count batch 2 in the present window in the first, and wrong in the second.
A revert also ends the branch's connections and stops its uptime, but so do a cut and a pause. To take a gap after one of those for a loss would let a cut and one early request need a person.
Giving up only the windows after such a gap would need no person. But the totals would still be wrong until the replay, and a cut and one early request would cost a healthy branch its windows for good.
Only the producer knows which run it is in, and the header is how it says so.

**Test.** `coordinator.TestAfterARevertWithMemoryAPlainProducersGapShowsALoss`, which is marked as expected to fail.
