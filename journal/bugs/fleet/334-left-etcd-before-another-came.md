# Bug 334: a coordinator that has left etcd does not know of one that starts later

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it shows.** The only running coordinator is restarted without `--etcd`. Another is started with etcd, and confirms a change of the roster. The first answers without it, unless a branch shows it the stamp.
The same holds if the other came while the first one's disk was full, so that its folder never learned of it.

**Found by** asking what the fix of [bug 331](331-restarted-without-etcd.md) leaves.

**Why it stays.** Its folder and all that it hears are the same as those of a fleet's only coordinator that has left etcd for good, with some branches down. That one must give bounds, and must not need a person.

**What was tried, and not kept.** Every folder that had a seat was made apart. Both marked tests passed, but `TestTheOnlyCoordinatorMayLeaveEtcd`, `TestNoKillMakesTheOnlyCoordinatorApart` and `TestALedgerIsApartUntilTheOthersAreWrittenOff` failed.
That takes away the way out of [bug 198](198-no-answer-without-a-majority.md), unless a person says that there is no other coordinator. After that word, one that starts later is missed just as now.

Two that are stopped together do not both come to this. etcd orders their last writes, and the first to leave saves the other's seat as held (`TestOfTwoThatStopTogetherOneIsApart`).

**Test.** `roster.TestACoordinatorThatHasLeftEtcdBeforeAnotherCame` and, for the full disk, `TestACoordinatorThatCouldNotSaveAnothersSeatLeavesEtcd`. Both are marked as expected to fail.

**Meanwhile.** Take `--etcd` away only from the fleet's only coordinator, and give it back before you start another.

**Tests that are gone.** Commit `88096316` took out all that this entry names.
