# Bug 1504: no wait cures a lack of memory (open)

**How it showed.** The client's documents promise that an `over_budget` answer names a `wait` that is enough for an exact one. If the replies do not fit `--memory`, none is.

**Found by** a model comparing the documents with each other.

**Cause.** A plan holds all of a round's replies at once, and has only three rounds.

**Fix.** Since [bug 1801](1801-answers-named-the-wrong-cure.md), such an answer comes at once, names no wait and says why. A wait can still fall short if a round was cut down for lack of time, and proves too large only when it is tried.
An error in place of the answer would make the promise true to the letter, but would throw away the bounds of the earlier rounds, so we chose not to. An exact answer needs a proof that sums replies as they come, or keeps them on disk. That was not tried.

**Test.** `plan.TestTheWaitThatIsNamedCuresALackOfMemory`, which is expected to fail. It shows the fault with `plan=tput`. For the default plan, it rests on the manual's word.
