# Bug 1754: an answer outlived a revocation, a join or an accepted loss

**How it showed.** A question waited for a paused branch while another was revoked, or had its loss accepted. Seconds later the answer had that machine's counts. A standing answer also outlived a join that replaced an identity from `pki issue`.

**Found by** a model testing the core.

**Cause.** A question was refused only if a revocation took back an unsaved mark. And such a join adds no revocation, whose number was all that a kept answer compared.

**Fix.** The rules count such joins too. A question during which any machine was barred, or any report voided, is asked once more.

**Test.** `TestAQuestionThatARevocationOvertakesHasNoneOfThatMachinesCounts` and `roster.TestAJoinThatRevokesNothingEndsTheTrustInAnEarlierMachine`.

**Cost, and what is left.** Other questions pay four atomic loads. A model testing this showed that the second asking took the whole `wait` again, and outlived a second revocation. It now begins within 0.5 s, and has only the rest (`TestARevocationDuringAWaitDoesNotDoubleIt`), and a second revocation gives 503.
A loss that is accepted during the second asking counts as made after the answer: a branch can void its own reports at will, and must not stop all answers.
