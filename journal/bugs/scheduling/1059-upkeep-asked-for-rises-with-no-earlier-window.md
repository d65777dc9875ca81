# Bug 1059: upkeep asked for rises with no earlier window

**How it showed.** After a coordinator's restart, its branches logged `it is asked to compare, but not with which window`. Answers stayed right.

**Found by** a model testing clients.

**Cause.** A saved view by rise does not have its earlier window, and upkeep refreshed it all the same.

**Fix.** Upkeep leaves it until its next question has given the window.

**Test.** `schedule.TestUpkeepLeavesALoadedViewByRiseForItsNextQuestion`.
