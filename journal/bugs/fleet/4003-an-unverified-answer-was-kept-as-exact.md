# Bug 4003: an answer from while etcd was away was later given as exact

**Found by** a model testing standby coordinators.

**How it showed.** A coordinator without etcd read a branch that had been rolled back. When etcd returned with the mark that showed the loss, `max_age` served that answer as exact.

**Cause.** The scheduler keeps every outcome, and only the copy that left was marked as unverified.

**Fix.** The first question that begins with a read of the store, after one that began without, outdates all that was kept or is under way.

**Test.** `TestAnAnswerFromWhileEtcdWasAwayServesNoVerifiedQuestion`.

**Cost.** One more asking of each view after etcd returns.
