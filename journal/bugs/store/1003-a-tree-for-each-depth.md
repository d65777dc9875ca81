# Bug 1003: ten questions by path took a branch to 800 MB

**How it showed.** In the case `path-trees-memory`, a branch of 5 million keys was asked for `group=path` at ten depths. Its peak rose from 345 to 797 MB.

**Found by** a model testing a branch's store.

**Cause.** Each depth has a flat tree of its own, of 60 MB here, and no limit counted trees.

**Fix.** Trees have a limit of 80 MiB together. Before one grows, the idle ones that pass it are dropped, the oldest first. That gave 483 MB, but still 830 with all ten asked at once. So a new flat tree also waits, for up to 30 s, while open tables hold the room.

**Test.** `store.TestIdleTreesMakeWayForANewOne` and `store.TestANewTreeWaitsWhileTablesHoldTheRoom`.

**Cost.** Large questions by path at several depths at once may read the keys again in a later round.
