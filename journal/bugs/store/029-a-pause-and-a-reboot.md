# Bug 29: a paused machine that rebooted counted batches in an earlier hour

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** A virtual machine was paused for three hours, took a batch at noon, and rebooted before any correction. An exact answer had that batch at nine.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** A pause stops uptime, and may stop the wall clock too. At a boot, the times of the last boot became final as they stood.

**Fix.** Any machine logs that its wall clock is ahead of its timeline. One that [may be virtual](../../../docs/reference/time.md#virtual-machines) needs no such sign:
if a boot ends, the batches since the last agreement are known only to have come before the new boot. Nothing less is safe, since its disk has the same bytes as that of a machine that took them earlier and was off for longer.
Three neighbours are mended with it: a pause before a boot's first contact, a pause that hides part of a step back, and `kept_since` in a pause that has stopped both clocks.

A request that the pause had held up, and that was served a second after the first batch, agreed with the stopped clocks and made that batch's time final. Now an agreement counts from when its request would have come, had it been as prompt as the best of late.

A request that was merely in flight as the pause began did the same without being late. Every request already echoes the newest seq that its sender has seen, and so was sent after that batch.
Now an agreement counts only up to the first batch that its sender had not seen. That needed no new field.

A wall clock that had gained a few seconds on the timeline, too few to be logged, made the last agreement before a pause look later than the first batch after it. Now no batch is stamped before the newest agreement, and a small change of the offset moves no earlier instant.

**Still open.** A hypervisor that hides from its guest, in the processor's flags and the firmware's names, leaves only the wall clock's sign. Its guest's disk then has the bytes of hardware that was off for longer,
so the only cure is to doubt all hardware too, and then every shop that is switched off while cut off, or boots without a clock battery, loses windows.
It has a marked test in `store/clock_pause_request_test.go`.

That cure was tried, by taking every machine for a virtual one. The marked test passed. But `TestAPowerCutCostsHardwareNoEdge`, `TestWholeLives` and six tests of boots and wrong clocks failed,
among them `TestABootWithAWrongClockIsDatedAfterwards`. Every shop without a clock battery would lose edges for good at ordinary boots, and no person or replay could bring them back. It was not kept.

**Limits.** If a whole fleet is an hour fast, and is put right while a machine is paused for three, that machine sees a step of one hour and then one of two.
It would see the same after two pauses, where the edges between must be served. That stays under the assumption that two clocks do not agree on a wrong time.

**Test.** `store/clock_pause_request_test.go`, `store/clock_pause_reboot_test.go` and `store/clock_pause_retention_test.go` in `store`, and the lives called `pauses` in `TestWholeLives`; `dating_test.go` in `branch`; `test/e2e/clock_pause_reboot_test.go` and `test/e2e/clock_pause_test.go` in `coordinator`.

**Cost.** Only for a machine that may be virtual. A power cut just after a batch, or a shutdown while cut off, costs the edges up to the next boot. So do batches after a boot with a wrong clock, up to its correction.
A batch is dated by the second request after it, so on an idle fleet "just after" is up to two polls, or 10 s, and a hello dates none.
Stopping takes up to 4 s longer, and a quiet moment after a batch logs one more event. In `TestWholeLives -lives 120`, where every boot is a power cut, the windows that are refused for the time rose from 3.4% to 5.2%.
Each life but the `pauses` is also lived on hardware, with no such allowance.
