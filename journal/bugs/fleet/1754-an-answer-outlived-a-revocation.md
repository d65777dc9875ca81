# Bug 1754: an answer outlived a revocation, a join or an accepted loss

**How it showed.** A question waited for a paused branch while another was revoked, or had its loss accepted. Seconds later the answer had that machine's counts. A standing answer also outlived a join that replaced an identity from `pki issue`.

**Found by** a model testing the core.

**Cause.** A question was refused only if a revocation took back an unsaved mark. And such a join adds no revocation, whose number was all that a kept answer compared.

**Fix.** The rules count such joins too. A question during which a branch's machine was barred gets 503. After an accepted loss it is asked once more, in the rest of its `wait`: a branch can claim those at will, and must not stop all answers.
At first every such question was asked again in full. A model testing that showed that it doubled the `wait`, and outlived a second revocation (`TestARevocationDuringAWaitDoesNotDoubleIt`).

**Test.** `TestAQuestionThatARevocationOvertakesHasNoneOfThatMachinesCounts` and `roster.TestAJoinThatRevokesNothingEndsTheTrustInAnEarlierMachine`.

**Cost, and what is left.** A question pays three atomic loads. Two changes still count as made after the answer: a loss that is accepted during the second asking, and a revocation with `--force` of a serial number that the coordinator cannot tie to a branch. [Bug 2001](2001-an-answer-outlived-its-sources.md) mended those.
