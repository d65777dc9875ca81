# Bug 1016: a first test took twice a small share

**How it showed.** In the case `first-test-ignores-link-share`, a new branch took 21% of its link with `--link-share 0.1`.

**Found by** a model testing headquarters.

**Cause.** A long test had one size, whatever the share.

**Fix.** A test is cut to 60% of a window's allowance. If a long one was cut and the link kept up, the roster's rate is believed. Skipping it would have left fast links with a small share of the assumed 128 Kb/s.

**Test.** `protocol.TestTheFirstTestKeepsToASmallShare` and `protocol.TestASmallShareStillFindsAWrongRoster`.

**Cost.** None at the default share. With a small one, a roster that is too high goes unnoticed if the link's bucket holds the whole test. The share is then of the roster's rate.
