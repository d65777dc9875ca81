# Bug 1025: a paused branch dropped its only upload

**How it showed.** In the case `paused-branch-drops-upload`, a branch was paused for 12 s during an upload of 20 MB. The sender, which had never stalled, got 408.

**Found by** a model testing the fix of [bug 1013](1013-stalled-uploads.md).

**Cause.** That fix counted the branch's own pause as the sender's, and the body's own room as crowding.

**Fix.** Only the time for which the branch runs counts, and it hangs up only once another body has been refused.

**Test.** `branch.TestAStalledSenderInNobodysWayIsLeftAlone`.
