# Bug 4251: a batch that an older branch refused became a gap for good

**Found by** a model testing upgrades.

**How it showed.** A shipper was upgraded before its branch, which refused a header that it did not know. Within a second 50 lines were a gap with no beginning, so every past window was incomplete too.

**Cause.** `leaveOut` gave a batch up after two refusals with 400, whatever their reason.

**Fix.** Only a refusal that names its lines, a full key or a rival log, changes a batch. Any other waits in the outbox, and the shipper's feed says why.

**Test.** `TestABatchThatIsRefusedWholeWaitsUntilTheBranchTakesIt`. It replaces a test that demanded the gap.

**Cost.** A batch that no branch will ever take holds up its log until someone moves the outbox away. No such batch is known.
