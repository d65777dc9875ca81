# Bug 2001: an answer still outlived its sources

**How it showed.** A question waited for a cut link. Its answer had a machine's report from before a forced revocation that named no branch, a second `accept-loss`, or `rotate --stolen`.

**Found by** a model testing [bug 1754](1754-an-answer-outlived-a-revocation.md)'s fix. A model mending it found the rotation.

**Cause.** The coordinator guessed from the kind of change whether an answer was affected. To refuse for every change would have failed questions for a stranger's serial number.

**Fix.** If the trust or the accepted losses have changed during a question, the source of each branch's figures is held against them. A barred sender gives 503.
A report from before an accepted loss has the question asked again: once for each branch, and anew after each `accept-loss` at this coordinator.
A change that touches no source no longer refuses or repeats anything.

**Test.** `TestAQuestionDoesNotOutliveTheReportOfAnAbsentMachine` and `TestAQuestionDoesNotOutliveASecondAcceptedLoss`.

**Cost, and what is left.** A question looks twice more at the identity's file, which took 4 to 6 µs in three runs on a busy machine.
One branch may have two losses accepted during one question, the second at another coordinator. That one counts as made after the answer, since a lying branch could claim it without end. It was mended as [bug 2013](2013-a-second-loss-accepted-elsewhere.md).
