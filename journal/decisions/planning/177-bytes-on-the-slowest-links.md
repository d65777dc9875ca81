# What a first-time question puts on the slowest links

## The problem

A link of 128 Kb/s may carry 160 KB in 20 s, each way. A rush and a cold first minute both fill that. We summed the messages on those links by kind of job and round.
Familiar questions took under 100 bytes each. Names filled the way down. Ceilings and surveys filled the way up.

| Bytes on a slow link, down and up | At `368bc46` | Now |
| --- | --- | --- |
| a small question, guessed from the catalogue | 470 and 1,200 | 445 and 940 |
| a large one | 6,400 and 6,300 | 5,100 and 5,500 |
| a small question's second round of reports | 2,270 and 310 | 1,060 and 300 |
| a large one's | 14,800 and 970 | 7,800 and 1,050 |
| a first-time panel on a window¹ | 720 and 2,540 | 590 and 1,200 |
| a counter's first survey, up² | 15,000, and up to 80,000 | 6,400, and up to 9,500 |
| a counter's outline, up | 52,000 | 25,000 |

Those are means, for the link at the 90th percentile of the slow ones, from `lab sim --branches 300 --seed 5 idle,for=100s load,operators=400,dashboards=0,rushes=2m,for=4m`. ¹ 100 branches with four dashboards, seed 9. ² The median and the worst link.

## What we changed

**Names.** Those of a second round were whole ids of 16 bytes, since a stranger with the same name would cost a branch its part in the answer. Seven or eight bytes make that a chance of one in a billion.
But those names come from the branches' leaders, so a rogue could claim an id that starts like another's. We weighed three defences:

| | |
| --- | --- |
| whole ids for the items that only one branch has listed | Under a narrow prefix we expected that to be half of them. Not built. |
| never name those items | A branch's own winner would always take a third round. Not built. |
| **end each name with a salted hash of the whole id** | The rogue has listed its leaders before it sees the salt. |

Rising names also share their first bytes, so those are now packed. The rule that sent all names anew when that was shorter has gone.

**Ceilings.** A new window asked for half as many again as its guess gave, and 200 more. It now asks for 32 more. And α starts from 0.3, not 0.2. Of first-time panels, 40% then take a second round where 29% did,
but that round is tiny, and the worst of 62 took 4.2 s where it had taken 9.8. A guess no longer has leaders beside it, which no run had needed.

**The first survey** was planned as the links came up, by the roster's rates. A quarter of the links are two to eight times slower on the way up, so they were asked for their whole burst.
The fastest links had four seconds for a list and four for its keys, for each counter. Now a survey waits for the links' tests, and those have one second. Neither change helps much alone:

| First-time small, median and worst, s | Seed 21 | Seed 22 |
| --- | --- | --- |
| before | 4.1, refused | 2.6, 13.8 |
| one second | 3.8, refused | 2.1, 12.6 |
| waiting for the tests | 2.9, refused | 2.1, 10.1 |
| **both** | **0.87, 6.3** | **1.3, 6.6** |

That is `lab sim --branches 600 --settle 10s load,operators=400,rushes=0s,for=40s`. With both, the catalogue is there before the first question.
We first left out the last few links that were untested. Without a listing they were sent for three times the ceilings in every question, and seed 21 was as bad as before. Now they are surveyed as if they were slow.
And with one second for every survey, large questions' guesses missed more: their second rounds took 33 KB of a slow link in four minutes, not 14. So the survey that brings the outlines still has four.

**Too few leaders.** On word counts, a few branches held all the keys of a prefix. Their lists together had fewer than k items, so τ was 1 and every item was fetched.
A list is now as deep as the catalogue says that its branch's part is. A borrowed name that none of the question's branches holds did the same, and is left out. An hour of those counts went from 99.0% exact to all of 6,797, with that day's changes to the queue.

## What did not help

- **An α from 0.4.** It took 5% off the way up and put 15% on the way down, as names, and large questions more often needed three rounds.
- **Letting a branch list its few items in place of being sent names.** By our estimate that saves little once names are short. Not built.

## What went wrong

The higher α cost one familiar question in 200 a second round. Most were small questions that start from a large one's best items. Those were all taken to be held by every branch, and too few were named. Now each that might survive is.

On real hosts the catalogue can be of branches that are still being loaded. A window's count of ceilings was then far too low, and over half of the cold panels took three rounds.
The count now grows with the branch's total. The simulation loads its branches first, and cannot show this.
