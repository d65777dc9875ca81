# Bug 1504: no wait cures a lack of memory (open)

**How it showed.** The client's documents promise that an `over_budget` answer names a `wait` that is enough for an exact one. If the replies do not fit `--memory`, none is.

**Found by** a model comparing the documents with each other.

**Cause.** A plan holds all of a round's replies at once, and has only three rounds.

**Fix.** None, and no code was tried. It needs a proof that sums replies as they come, or keeps them on disk.

**Test.** `plan.TestTheWaitThatIsNamedCuresALackOfMemory`, which is expected to fail. It shows the fault with `plan=tput`. For the default plan, it rests on the manual's word.
