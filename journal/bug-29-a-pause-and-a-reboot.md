# Bug 29: a paused machine that rebooted counted batches in an earlier hour

**How it showed.** A virtual machine was paused for three hours, took a batch at noon, and rebooted before any correction. An exact answer had that batch at nine.

**Cause.** A pause stops uptime. At a boot, the times of the last boot became final as they stood.

**Fix.** The branch logs that its wall clock is ahead of its timeline, and the next agreement clears that. If the boot ends first, the batches since the last agreement are known only to have come before the new boot.

**Still open.** A pause goes unnoticed if it stops the wall clock too and nothing sets that before the reboot, or if it comes before a boot's first contact.
The disk then has the same bytes as that of a machine that took the batches earlier and was off for longer. The only safe rule would be to refuse, after every boot,
the edges from the last agreement on if any batch followed it, and that was not tried. Test: `store.TestAPauseThatStopsBothClocksMovesNoBatchAtTheNextBoot`, which is marked.

**Test.** `pause_then_reboot_test.go` and `paused_machine_test.go` in `coordinator`.

**Cost.** A new event in format 5. A wall clock that is merely fast, followed by a reboot with no agreement between, now costs those edges too.
