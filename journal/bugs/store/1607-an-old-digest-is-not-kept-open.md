# Bug 1607: a mark from over 16,384 batches ago is not compared (open)

**How it shows.** A machine is reverted with its memory, and its producers with it. It meets only coordinators that lack its mark, and takes over 16,384 batches before one that has it returns. That tip then passes for an old one of its own.

**Found by** the model that fixed [bug 1208](1208-a-lost-machine-takes-its-evidence.md), as its limit.

**Why it is open.** That fix knows only the stretches that no coordinator saw. To tell this one apart takes a digest for every batch that was ever shown, which the manifest has no room for.

**What was tried.** We held no tip whose digest had left the trail. The marked test then passed. But `TestARestartForgetsNoTipThatWasShown` and `TestOnlyTipsThatWereShownAreHeldAfterALongTimeOutOfContact` failed: a sound branch was behind after any long cut. So it was undone.

| Not built | Why |
| --- | --- |
| The digests of the shown snapshots alone | A busy branch shows a new one in each reply. Any limit only moves this bug. |
| A new run at each hello, with the last seq that the old one showed | It would tell the two apart. But notes and tips keep only a few runs, so a flapping link would push out the evidence of other losses. |
| All digests, in a file of their own | This is left to try. It grows by 8 bytes with each batch, and must go into backups. |

**Test.** `TestARevertIsNoticedThoughAnotherCoordinatorHasSeenTheBatchesSince`, marked as expected to fail.
