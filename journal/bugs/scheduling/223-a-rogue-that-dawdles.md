# Bug 223: a rogue that dawdled got questions on other branches refused

**How it showed.** One of 20 branches gave signs of life, and sent each reply after 19 s. Then 28 of 90 questions on a region without it were refused.

**Found by** the readers of `368bc46`, who [suspected it](../../checks/258-the-suspicions.md).

**Cause.** Admission multiplies costs by the drag: how much longer jobs have lately taken than expected. There was one drag for the whole fleet.

**Fix.** The time for which a round waits for one branch alone now raises only that branch's drag. A question is judged by the largest among its own branches.

**Test.** `TestARogueThatDawdlesGetsNoQuestionOnOtherBranchesRefused`.

**Cost.** None was seen. Questions that include the rogue are still slow, and some are refused: it looks just like an honest link with too much to do. Two rogues that answer together still raise the common drag.
