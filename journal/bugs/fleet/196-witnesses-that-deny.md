# Bug 196: witnesses that deny a change

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it shows.** A coordinator is cut off from etcd. Another confirms a change, with just enough branches as witnesses. Two of those then deny it, and dial the first.
They complete its majority, and it answers without the change, even exactly. Two rogues can do that, and so can two machines that are reverted with their memory.
Under four branches one is enough, and it need only restart on an old disk.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** The two quorums of [bug 17](017-cut-off-from-etcd.md) are sure to share only two branches, or one in a fleet of under four.

**What was mended.**

- They used to share only one in every fleet. Under four branches, two would take every branch as a witness, so no revocation could be confirmed.
- Any two branches that restarted on old disks were enough. A branch's hello now says how long its process has run, and a process never goes back to an older stamp.
  From four branches on, an answer without etcd also needs half of the branches, rounded down, to have run since etcd was last read. The others are then too few to have confirmed a change, however many of their disks are old
  (`TestTwoWitnessesThatDenyAChangeMakeNoMajority`). A branch of an earlier build does not say, and is [as old as its connection](346-earlier-builds-never-restarted.md).
- A branch that could not save a stamp showed it all the same, and lost it at its next start. It now takes only a stamp that it has saved (`TestABranchThatCannotSaveAStampIsNoWitness`).

**What was tried, and not kept.** The rule on restarts, for fleets of every size. `TestAMarkThatWasAnsweredOutlivesARestartWhileEtcdIsDown`, with one branch, and `TestTwoCoordinatorsAnswerWithoutEtcdWhileMostBranchesAreUp`, with three, then got 503.
In so small a fleet the start of a single branch stops the answers until etcd is back.
A second reader had a change wait for all voters under four, and `TestAFolderThatLacksAChangeStillHoldsItUp` and `TestWitnessesThatConfirmMeetEveryMajority` failed.
To take only the other coordinator's own word would end the bug. But then no change could be confirmed while any coordinator is down, until a person wrote it off, which invites bug 418.

**Why the rest stays.** Take two runs. In one, etcd and the other witnesses are down, and nothing has changed. In the other, the two rogues say just what they said in the first. The coordinator gets the same messages in both.
A reverted machine says the same too. So does one that restarted on an old disk while [both of the coordinator's clocks stood still](366-a-suspended-coordinator.md), until the wall clock is put right.
To refuse in both is to need more branches than all but the witnesses and the liars, so larger quorums only move the number.

**Test.** `coordinator.TestAWitnessAmongThreeThatDeniesAChangeMakesNoMajority`, marked as expected to fail. So is `TestTwoWitnessesThatSeemNotToHaveRestartedMakeNoMajority`, in which a relay changes the hellos to what liars, reverted machines or a pause would show. `TestAnswersGoOnWithoutEtcdWhileHalfOfTheBranchesHaveNotRestarted` has the limit of the new rule.

**Cost.** [Bug 198](198-no-answer-without-a-majority.md) is wider: branches that have started since etcd was last read can stop the answers until it is back. The lab's judge excuses that, but no restart from before the coordinator's own last start. It counts a twin too, whose old disk takes the branch's vote (`TestABranchThatHasHadATwinMakesNoMajorityUntilEtcdIsRead`).
A branch that cannot save a stamp is offered it in each request, and a change waits 3 s for it. A hello has up to 8 bytes more.

**Meanwhile.** Stop a coordinator that is cut off, or ask one whose `treetop_ledger_up` is 1.

**Tests that are gone.** Commit `02d567ec` took out `TestABranchThatHasHadATwinMakesNoMajorityUntilEtcdIsRead`, `TestAWitnessAmongThreeThatDeniesAChangeMakesNoMajority`, `TestAnswersGoOnWithoutEtcdWhileHalfOfTheBranchesHaveNotRestarted`, `TestTwoCoordinatorsAnswerWithoutEtcdWhileMostBranchesAreUp`, `TestTwoWitnessesThatDenyAChangeMakeNoMajority` and `TestTwoWitnessesThatSeemNotToHaveRestartedMakeNoMajority`. Commit `88096316` took out `TestAFolderThatLacksAChangeStillHoldsItUp` and `TestWitnessesThatConfirmMeetEveryMajority`.
