# Bug 1557: a scan copied a word that other readers set

**How it showed.** The race detector failed `TestReadsWhileKeysMove` once it could see the large arrays (1405), with seed 4573159779277036355.

**Found by** a model running the tests.

**Cause.** A loop copied each directory whole, with the member that readers update. It never used that word, so no answer was wrong.

**Fix.** It reads only the level and the parent.

**Test.** The same test, under the tag `onheap`. It failed in one run of 13.
