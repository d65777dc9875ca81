# Bug 4508: a refusal that the branch cannot be told of leaves no mark

**Found by** a model fixing the shipper's refusals.

**How it shows.** A new shipper's token is refused, or a run with `--once` is refused while its branch is down. The shipper fails, but answers are exact without its log.

**Cause.** `reportRefusal` needs a branch that is up and takes the token.

**To try.** A file on the machine that the branch reads. A mark for any bad token would let a stranger make answers incomplete.

**Test.** `TestAShipperWhoseTokenIsRefusedLeavesAMark` and `TestARunWithOnceThatIsRefusedWhileItsBranchIsDownLeavesAMark`, which are expected to fail.
