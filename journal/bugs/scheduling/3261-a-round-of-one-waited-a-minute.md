# Bug 3261: a later round that asked only a failing branch waited until the deadline

**How it showed.** In a simulated rush with 1% of 2,400 branches away, familiar questions took 67 s, on two seeds of three. A branch whose disk hung had answered their first round. The second asked it alone, for its report.

**Found by** a model listing who ended each slow round.

**Cause.** Evidence short of silence counted only once most of the *round's* branches had answered, and the last few were a fiftieth of those. In a round of one, neither ever holds.

**Fix.** A question's later round counts the members that it need not ask as having answered, once it has had the time that it should take. Long work then counts only against a suspect, since there is nobody to compare it with.

**Test.** `schedule.TestARoundThatAsksOnlyAFailingBranchDoesNotWaitUntilTheDeadline`.

**What is left.** A disk that first hangs between two rounds looks like long work. An answer that could be exact, or has no branch to spare, waits for it.
