# Bug 2903: a disk that was lost during a wait needed a person

**How it showed.** A second log waited for `--apart-from`, and the branch was restored or wiped. It stayed `behind` after the replay, also once that log was retired.

**Found by** a model testing disks ([check 2904](../../checks/2904-disks-outboxes-and-imports.md)).

**Causes.** The refused batch stayed the outbox's newest offer. Its number skipped at the restored branch, which then owed a batch that it would never take. And if that shipper called first, it claimed the seconds, and the other one's replay was refused.

**Fix.** A new batch that is refused for a flag is no longer on offer, since no disk has it. And a followed log that has never counted waits while the branch owes batches of an expected shipper that it does not name.

**Test.** `e2e.TestADiskThatIsLostDuringAWaitNeedsOnlyTheReplay`, beside a spool and beside a followed log.

**What is left.** A shipper that is killed between the refusal and its next save keeps the offer. A branch with no note knows its debts only once it meets a coordinator. Both cost an `accept-loss`, and no wrong answer.
