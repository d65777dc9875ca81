# The first test stays whole, though it can hold up a fleet's first questions

## The problem

At 128 Kb/s behind a shaper with a bucket of 62 KB, the first test takes 86 of the 145 KB that questions may use, and the handshakes 13. A fleet of 2,400 has two or three such links.
When a whole fleet starts and is asked 6 s after those tests, they had 46 KB for questions that needed 66. In a real run, 25 of 716 questions waited 3 to 15 s for them. It happens once in a branch's life.

## The options

No proof of a rate costs less than the bucket. So a cheaper test must leave some links unproved.

We built a *pretest* for fleets of over 100 links ([the patch](3002-a-pretest.patch), for `88bb9bc6`): 54 KB at once, and 10 KB at 320 Kb/s. A link that is slow on the tail stops there. One that has emptied its bucket goes on to the long test. The others keep 128 Kb/s until no question has come for 10 s.

| 2,400 links, seed 770113 | Links with under 75 KB left | Links that are believed to have 128 Kb/s |
| --- | --- | --- |
| **the long test at once** | 8 | 626 |
| a pretest | 4 | 869 |

Three of those four were slow policers that went on by mistake, which could be mended. The price cannot: every rush until the first quiet moment has 39% more slow links, and the heaviest of them sets its waits.
With a burst of 64 KB nothing would be left unproved, but by our count the worst link would gain only 12 KB.

Fewer bytes for questions do more. With values sent as multiples of an object's size, no link held a message for a second in the first 22 s of two simulated starts (seeds 770113 and 690100), so the pretest was left out.
