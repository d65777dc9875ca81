# Bug 495: a restart undid the acceptance of a copy that had started on a full disk

**How it showed.** A copy in the folder's place started on a full disk. Room was made, the loss was accepted, and no batch came. After a plain restart the branch was behind again, for the same copy.

**Found by** the tester who looked for regressions.

**Cause.** The branch keeps the old birthmark while it cannot write. It used to try again every 5 s and at its stop. Once it renewed the file for each batch instead, only a batch tried again.

**Fix.** It also tries before it confirms an acceptance, and when it stops.

**Test.** `branch.TestARestartUndoesNoAcceptanceOfACopyThatBeganOnAFullDisk`.

**Cost.** None.
