# Bug 3583: five coordinators that all asked passed a link's share

**How it showed.** `TestAFirstStartWithFiveCoordinatorsKeepsToTheShare` failed in 2 of 12 runs, and `TestTheFirstCrashesKeepToTheShare` now and then. A way carried up to 50.9% in 20 s.

**Cause,** by elimination. A connection that had been unheard for 2 s gave its part to those that went on asking. On a full link one of five is unheard for that long while it still asks. The parts then change faster than the coordinators are told.

| Build | Runs with five coordinators | The most of the way up | Of the way down |
| --- | --- | --- | --- |
| As it was | 262 | 49.7% | 49.7% |
| Each of many connections leaves one packet more | 337 | 50.7% | 52.1% |
| **A connection gives way early only among three or fewer** | 636 | 48.5% | 49.4% |

More slack was our first guess, and did nothing for the worst runs.

**Test.** Those two, unchanged.

**What is left.** The way down has little margin. Before that rule existed, the requests of five crashing connections passed the share in 1 of 82 runs of their test, which is not explained.
