# Bug 895: a slow reading overflowed inotify

**How it showed.** `TestRenamingRacesARunningShipper` failed now and then, with a needless gap.

**Found by** a model running the whole suite.

**Cause.** The kernel keeps 16,384 events, and nothing took them during a reading.

**Fix.** A goroutine moves them to memory every 50 ms. Only `Run` starts it: at first every watcher did, and a test of 40 simulated days then never ended.

**Test.** `ship.TestManyRenamingsDuringASlowReadingAreNoGap`.
