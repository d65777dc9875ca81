# Bug 162: a small store held more memory than its keys accounted for

**How it showed.** `TestWholeLives` allowed a store 128 KiB and 80 bytes for each key. With `-life 1193 -lives 1 -days 60` it held 192 KB for 406 keys, where 164 KB was allowed. No answer was wrong.

**Found by** `TestWholeLives`, with another seed.

**Cause.** The test's bound, which no document promises, had no term for two things that do not follow the keys. The tallies follow the questions of the last two hours, up to 20 MiB. The trails of digests follow the batches, up to 16,384 values each,
and cannot be shorter without leaving replays unchecked. The test also counted each trail twice.

**Fix.** The store is unchanged. The test now holds each trail to one value for each batch, and the tallies to the number of recent questions and of keys. The allowance for all else is halved, to 64 KiB.
The lives that are run by default must also keep to the first bound. In that life, 72 tallies of recent questions took 108 KB ([entry 256](../../checks/256-a-second-reading-of-the-store-tests.md)).

**Test.** `store.TestASmallStoreThatIsAskedManyWindowsKeepsToItsMemory`, and every life.

**Cost.** None.
