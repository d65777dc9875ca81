# Bug 863: a replay during a second loss

**How it showed.** A batch that had been written off was replayed during a later loss. It led a window that began between the two. The fix for 853 had removed the refusal that hid this.

**Found by** a model testing that fix.

**Cause.** The replay was filed under the later loss, so a window that held all of that loss seemed to hold its true time.

**Fix.** The loss records that a replay may be older, and any window with a start that has it is refused.

**Test.** `TestAReplayFromAnEarlierLossCountsInNoWindowOfALaterOne`.

**Cost, and what is left.** So is one that starts before both losses.
