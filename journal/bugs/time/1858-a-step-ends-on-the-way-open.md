# Bug 1858: a step ends on the way (open)

**How it showed.** A link was cut for 2.5 s as a step ended. A steady key then led an exact ranking by rise. The rise is true for the batches that the answer names, but its window is longer than the earlier one by those seconds.

**Found by** a model testing the fix of bug 1852.

**Cause.** The coordinator names the earlier window's end, but an open window runs to each branch's snapshot.

**Fix.** None, and no code was tried. To end the open window at the step would give it an `until` that nobody asked for, and to ask again would pass three round trips. Left to try: each branch ends the earlier window by its own snapshot, or `Source.Unlike` lists such a branch as missing.

**Test.** `e2e.TestAStepThatEndsWhileAQuestionIsOnItsWayMakesNoRise`, which is expected to fail.
