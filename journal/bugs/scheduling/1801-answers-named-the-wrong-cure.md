# Bug 1801: answers that lacked memory or hours named the wrong cure

**How it showed.** A question that others had kept out of the memory named no `wait`, though one would do. One that could never fit had the same words, and named a wait if a link was slow too. `plan=tput` blamed the links for its own limits. And a list that was seen to take many hours named one hour.

**Found by** a model working on [bug 1504](1504-no-wait-cures-a-lack-of-memory-open.md).

**Cause.** The scheduler did not ask whose memory was in the way, and cut each wait down to the longest that can be asked for.

**Fix.** If the job would fit alone, the answer names a minute for each job in the queue. If not, it names no wait and says what will help, which `treetop top` now prints. A reply that takes over an hour names its real time.

**Test.** The last three in `schedule/memory_plans_test.go`.

**Cost.** None.
