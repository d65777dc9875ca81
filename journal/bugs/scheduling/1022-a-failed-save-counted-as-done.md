# Bug 1022: a failed save counted as done

**How it showed.** In a unit test, a view that a full disk had refused was not saved once there was room, not even at a stop.

**Found by** a model reviewing the design.

**Cause.** A file ceased to be due before it was written, and a failure was only logged.

**Fix.** A view, catalogue or record that failed is due again within 10 s, and at a stop.

**Test.** `engine.TestAViewThatCouldNotBeSavedIsSavedLater`.
