# Bug 480: a standing answer outlived a revocation

**How it showed.** A branch was revoked, and then removed. Both changes were confirmed. Twenty seconds later a standing question still gave an exact answer with that branch's key on top, and so did its series.
The answer was true of its snapshots, and showed its age. A question with `max_age` at the same moment had neither the branch nor its key.

**Found by** a tester of the core, with real processes.

**Cause.** New rules ended the answers that the scheduler keeps, but not the one that each standing question keeps. That lasted until the next turn, or for as long as asking failed.

**Fix.** A kept answer notes the rules under which it was asked for, and is not served after a revocation or a rotation. After any change of the rules the question is asked out of turn.
After a mere change of the roster the old answer stays until the new one has come. It names its version, and the guide promises that it stays if asking fails.
The next answer lists a revoked branch as missing, and still bounds it by its last reports, as any answer does until the branch is removed.
An answer that is kept from before `accept-loss` stays until the next turn, and we leave it so: it is true of the snapshots that it names, and shows its age.

**Tests.** `e2e.TestAStandingAnswerEndsWithARevocation` and `TestAStandingQuestionIsAskedAgainAfterARosterChange`.

**Cost.** After a revocation or a rotation, `up` is 0 until the next answer. While the rules keep changing, each standing question is asked up to once a second. The fix caused [bug 506](506-asked-too-soon-after-a-rotation.md).
