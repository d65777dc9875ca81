# Bug 4007: a parked reply put clients' addresses on a coordinator's disk

**Found by** a model following the leads of other testers.

**How it showed.** Slow readers of the top clients left 39 files with no name, each with addresses, in the data folder.

**Cause.** Every reply was offered to `replybudget.Park`.

**Fix.** A reply about personal data is never parked, at the asked coordinator or at the one that answers.

**Test.** `TestAReplyAboutPersonalDataIsNeverParked`.

**Cost.** Such replies wait for room in memory, and their slow readers are hung up on sooner.
