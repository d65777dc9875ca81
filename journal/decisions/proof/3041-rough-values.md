# 3041. Rough values

## The problem

A view for the top 1,000 has about 3,000 names, and every question on it fetched exact increments for all of them, whatever its k. With [units](../planning/3040-bytes-as-multiples-of-a-size.md), familiar questions still sent 12.5 of a slow link's 26.4 KB of values.

## The design

A prototype gave every unlikely winner as its first six bits, in first-time questions too, and sent the exact set with each ask. Then 40% of first-time small questions took two rounds where 15% had, and the sets added 6 KB down. We kept its bound, and changed the rest.

- **A rough value is just an old one.** The branch sends no increment while the true value is at most a sixteenth higher. That needs no new code for numbers, and values stay multiples of their units.
- **It keeps its level.** So a stranger's rough value makes the same ceiling as its true one. Otherwise a ceiling could promise an item above the threshold that an honest branch does not have.
- **First values are exact.** Their estimates are too poor to tell winners from losers. We estimate that rough ones would save a top 1,000 about 3 KB, or 0.2 s, and nearly always cost it a round of 0.65 s.
- **Names have priorities, which stay with the base.** One is for the view's k, the next for half of that, and so on. An ask is one number, so questions of different k take turns at no cost.
- **A view learns its margin** from how far its winners have climbed beyond their forecast. Names that the watch sees rising are exact.
- A sum bounds rough values by a sixteenth of their sum, so each is still read once.
- A saved report has rough values in a field of their own. An older build then drops the file, and does not take them for exact.

## Results

The runs are those of 3040, on top of units. Figures are KB in the slow links' fullest 20 s.

| | Values up: mean; fullest link | Priorities down | Familiar small questions in the rush with a second round |
| --- | --- | --- | --- |
| small, units alone | 26.4; 38.2 | 0 | 0 of 187 |
| small, priorities to every branch | 21.6; 28.7 | 1.6 | 2 |
| 2,400 stand-ins, units alone | 23.1 | 0 | 1 of 145 |
| the same, **priorities to every branch** | 21.1 | **3.8** | 1, and one large one |
| the same, only where they pay, and with [predictions](../planning/3042-predicted-increments.md) | 19.7 | 1.7 | the same |

**Sending them to every branch was a loss on the large fleet.** Most views are seldom asked, most branches have few increments, and over 40% of a wide view's names are other regions' items, which cost a priority and never change.
So a branch gets them only once they would have saved its link as much time as they take (`isWorthPriorities`). They thus go to heavy branches and busy views, which are what fills a link.

They matter most where units fail: with partial replies, units and priorities took the fullest link from 73.7 to 37.1 KB, with only 1.9 KB down for both.
First-time questions take the rounds that they did. On `drifting` with 2% of branches failing and 2% dead (60 branches, seed 40917), familiar questions' rounds and certain rows were the same with rough values and predictions as without.

## Not done

`isTooDeep` and the tiers stay. They spare a small question the *names* of a deep view, and the coordinator's work on them, which rough values do not. Making a shorter guess whenever the view is twice too deep is needless now.
