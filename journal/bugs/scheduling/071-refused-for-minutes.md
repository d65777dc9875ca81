# Bug 71: a question was refused for minutes on end

## How it showed

With no fault at all, one question got 429 again and again while others were answered.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

## The cause

A refusal left no trace. Small questions took each place as it freed, so there was never room for a large one.

## The fix

A question that has been refused for 5 s has a claim, and later questions leave room for it (`schedule/admission.go`). Of another asker's claims only the oldest counts, so a flood gains nothing. New light jobs stop overtaking while an ordinary job is past its budget.

## The test

`TestAQuestionThatIsAskedAgainIsAdmittedBesideASteadyAsker`, `TestALargeQuestionThatIsAskedAgainIsAdmittedInAFlood` and `TestClaimsThatNobodyAsksAgainRefuseNoQuestion`.

## The cost

In an overload, a new question is more often refused at first. A claim that is given up can keep others from an idle link for 3 s.

## A hole in the fix

Every claim that lacked a pin kept one free. A script that asked 472 questions twice, a minute apart, left 256 claims, and an idle coordinator then refused its asker everything until they lapsed.
Claims now keep at most 29 pins free, which still admits the oldest (`TestClaimsForPinsLeaveAnIdleCoordinatorOpenToTheirAsker`).
