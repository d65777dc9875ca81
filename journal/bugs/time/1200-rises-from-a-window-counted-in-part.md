# Bug 1200: rises were exact from a window that was counted in part

**How it showed.** A shop began to count midway through the earlier window, or its batches left the counter out. The JSON gave its flat traffic as an exact, certain rise.
And since bug 858, one shop's gap or written-off loss took every bound from the whole fleet's rises, which broke P21, P22 and P36 in the outside check.

**Found by** a model testing the console, and the outside checker.

**Cause.** Four ways of lacking earlier counts had two mechanisms, one in the proof and one in the clients. Both kept the branch in the sum.

**Fix.** One rule, `proof.Source.Unlike`: such a branch is missing from a ranking by rise, with the reason. The scheduler gives it up at its first reply, so the others' rises are proven as when a branch is away. The clients' own rule for rises is gone, and so is the refusal of a window in which nobody counted.

**Why P36 cannot hold for rises.** Take two histories with the same surviving bytes: a key has 50 now, and the batch that was written off had 0 of it, or 50. The rise is 50, or 0.
So an answer that counts that branch can give no lower bound above 0, while P114 and the checker want each row's rise exact over the branches that it counts.

| Option | Result |
| --- | --- |
| Count what the branch still has | `TestRisesAgreeWithBruteForce` finds lower bounds above the truth. |
| Keep it in, with lower bounds of 0 and finite upper ones | True, but one shop leaves 2,400 with no proven row. By reading, the checker fails it on P22. Not built. |
| Leave it out | True, and the others' rows are exact and proven. Chosen. |

**Test.** `e2e.TestRisesAreOfTheBranchesThatCountedBothWindows`, and `TestRisesAgreeWithBruteForce`, which draws all four ways. The outside checker then passed with a seed that had failed: 123 faults, 3,561 answers.

**Cost, and what is left.** One test for nil in each reply of other questions. The fleet's rises have no upper bound beside such a branch, as beside any missing one, though a finite one would be true when only the earlier window lacks counts.
