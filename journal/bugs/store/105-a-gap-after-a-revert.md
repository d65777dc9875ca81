# Bug 105: after a revert with memory, a plain producer's gap passes for its mistake

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it shows.** A machine is reverted with its memory, and loses batches that no coordinator saw. A producer that does not send `Treetop-Numbering` gets 409, but the branch does not count itself behind.
If the producer replays, totals are right again, but those batches count in the window of their replay.

**Cause.** The process remembers applying that producer's last batch, so the gap looks like a number that was skipped by mistake.

**What was tried.** Taking every gap for a loss would let one mistaken request cost a branch its windows and, if it has a producer that has finished, need `accept-loss`. Both checks of the promises send such requests.
[Bug 26](026-reverted-with-memory.md) mends this for producers that send `Treetop-Numbering: remembered`, and for batches that a coordinator has seen. The rest is open.

**Fix, where the revert shows in the time.** A revert takes the uptime since the snapshot, so the fleet steps the machine's timeline forward. That step now counts as a start does:
a gap is a loss unless the process has applied a batch of that producer since. A gap that was excused just before the step, and is still open, becomes a loss at the step.
A replay that is over before the step needs nothing, since the step already refuses the edges around it. **Found by** reading the argument below again: it assumed that a cut looks like a revert, but a cut stops no uptime.

**A restart before the step** forgot the excused gap, which was only in memory. **Found by** a tester of the fixes, with real nodes whose clocks were set back.
On a machine that may be virtual the gap is now logged, and so is the end of its excuse. A boot ends it, since no step can follow. That costs two small writes for such a mistake, and the request that meets a disk's first failure gets that error instead of 409.
Tests: `store.TestARestartBeforeTheStepForgetsNoExcusedGap` and `TestARestartRevivesNoMistake`.

**Still open.** The step comes only when the fleet has corrected the machine, and until then its totals lack the lost batches. It never comes if the snapshot was younger than the clocks' tolerance or the machine boots first, and is not heeded on a machine that passes for hardware.
To heed it there was tried, and `TestAPauseMakesNoLossOfOtherMistakes` failed. On real hardware such a step only corrects a clock, and one early request after it put the branch behind for batches that had never been sent.
A guest whose hypervisor hides has the same clocks and requests as that hardware.

**Before the step,** each request shows that the machine's time is behind. We tried reporting a snapshot as behind, with no loss logged, if an excused gap was open and its request's time was ahead by more than the tolerance.
That case of the marked test passed, but the check of the promises, `TestFleetKeepsItsPromises`, failed with seed 193512421. A coordinator's clock was 6 s fast, and a producer sent a batch too early. A healthy branch was then said to lack batches.
To the branch, one request from a fast clock is just what it sees after a revert. Only the fleet's majority tells them apart, and that is the correction. The change was undone: it saved only the answers between the gap and the correction.

**At a boot,** we tried owing each excused gap that was still open. That case of the marked test passed, but `TestARestartRevivesNoMistake` failed: after one early request and a reboot, the branch owed batches that had never been sent.
A machine that was off for four hours has the same log and clocks as one that was reverted by four hours and then booted.

Take two runs. In one, a producer sends batch 1, then 3 too early, gets 409, and sends 2 and 3. In the other it sends 1 and 2, the machine is reverted, and it sends 3, gets 409, and sends 2 and 3.
Without a step, the branch has the same memory, clocks and requests in both. It is right to count batch 2 in the present window in the first, and wrong in the second.
A revert also ends the branch's connections, but so does a cut. To take a gap after that for a loss would let a cut and one early request need a person.
Only the producer knows which run it is in, and the header is how it says so.

**Test.** `store.TestAPlainProducersReplayAfterARevertCountsInNoWrongWindow` and `TestAPauseMakesNoLossOfOtherMistakes`. `coordinator.TestAfterARevertWithMemoryAPlainProducersGapShowsALoss` and `store.TestAPlainProducersGapShowsARevertWithoutAStep` are the open parts.

**Cost.** A pause of a virtual machine looks the same. If a producer's first request after one skips a number by mistake, the branch is behind, as it would be after a restart.

**Tests that are gone.** `TestAPlainGapAfterAnUnseenRevertIsTheTwinOfAMistake` has replaced `TestAPlainProducersGapShowsARevertWithoutAStep`. `TestAfterARevertWithMemoryAGapShowsALoss` has replaced `TestAfterARevertWithMemoryAPlainProducersGapShowsALoss`.
