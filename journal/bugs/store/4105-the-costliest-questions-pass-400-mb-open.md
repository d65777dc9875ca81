# Bug 4105: the costliest questions still take a branch past 400 MB

**Found by** the model that mended [bug 4101](4101-questions-passed-a-branchs-memory.md).

**How it shows.** A branch of 5 million keys takes 340 MB at rest. One question over 850,000 paths or directories, in four tables, takes it to 410 to 490 MB, and 32 at once to 525. That fits the 640 MB of the guide, but is more than P63's "about 400".

**Cause.** The tree of those groups takes 45 MB, and each table's sums 7. No queue can make one read smaller.

**Left to try.** Keep the sums outside the heap, in 32 bits where they fit. Sum a large table a range of ids at a time, at the price of a scan for each.

**Test.** `TestOneReadOfAMillionPathsKeepsABranchTo400MB`, which is expected to fail.
