# Bug 1405: the race detector could not see the store's large arrays

**How it showed.** Two goroutines that added to one word of an `offheap` array passed under `-race`.

**Found by** a model reviewing the design.

**Cause.** The detector watches only Go's heap.

**Fix.** Under the build tag `onheap` the arrays come from that heap, and fault once they are freed. `make test` runs the store's concurrent tests so. It is a tag of its own because the collector counts each store's gigabytes of unwritten address space, which would spoil every test of memory.

**What it showed.** In `TestEverythingAtOnce`, a growing index read the slots' homes with no lock while a checkpoint changed them. It asks only whether a home is 0, which a checkpoint does not change, so no count was wrong. It now holds the lock for each chunk.

**Test.** `offheap.TestTheRaceDetectorSeesTheArrays`.
