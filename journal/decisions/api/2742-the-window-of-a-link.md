# 2742: the window of a link

**Problem.** A link, a drawer and a directory fixed only a window's start. A link to 15 minutes covered 30 when it was opened later, and a drawer said 41 MB beside a row of 38.
A list by rise went dead: "the last hour against the one before" starts at the oldest step that branches keep, so its directories were refused from the next step on.

**The end.** A branch keeps no snapshot for a later lookup, and no edge finer than a step.

| Option | Result |
| --- | --- |
| End at the step before the answer | fixed figures, but not those shown, and nothing for a window of under a step |
| End at the step after the answer's snapshots (chosen) | at most five minutes more than was shown. The drawer gives the row's figure and time whenever it differs |

In the demo a directory took one round and 0.63 s, with that end or without it.

**The rise.**

| Option | Result |
| --- | --- |
| Keep `last` in links | always answered, but about another hour than the incident's |
| Have `widen=true` widen both windows at the coordinator | it would move an edge past one that is kept, which the promises forbid and the lab's judge checks |
| Work out the wider window from the browser's clock | wrong near an edge whenever that clock is |
| On a refusal, ask again in whole hours and then whole days (chosen) | a refusal reaches no branch. The page says that it has widened the window |

A shift that is no whole number of hours has no such window after two hours. The page then offers to sort by total.

**Tests.** `console.TestALinkADrawerAndADirectoryKeepBothEndsOfAWindow`, `TestADrawerSaysWhyItHasMoreThanItsRow` and `TestAListByRiseOutlivesTheTimesOfItsEarlierWindow`.
