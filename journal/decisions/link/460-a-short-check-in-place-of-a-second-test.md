# A short check in place of a second test

## The problem

A link that its first test found slower than the roster had a second long test a minute later, in case a passing fault had spoilt the first ([bug 123](../../bugs/link/123-a-busy-link-is-not-retested.md)). Messages left 60% of an allowance free for it.
A quarter of the reference links are slower than their roster, and they include the slowest. So a rush in a fleet's second minute met links with 35% of an allowance. A branch that restarted was tested again, too.

## The options

| | |
| --- | --- |
| Book nothing, and wait for room | Bug 123 returns on a busy link. And the test still costs up to 55% of an allowance, which a rush that follows it lacks. |
| Book only what the first test cost | That is 15% without a bucket, but 55% on the links that hurt. |
| Test when no question has come for 10 s | A dashboard puts it off for ever. |
| Real traffic as the test | It leaves at the believed rate, so it can show that a link is slower, and never that it is faster. It now does the first of those [better](462-the-burst-stays.md). |
| **A short test at four times the rate, and a long one only if that passes** | Chosen. Only this was built. |

The first test shows how many bytes the link's bucket hid. The check is half as much again, and 4 KB. If that would be over a second of the link, or the roster is under four times the rate, there is none, and the link waits for its test of the first hour.
It has at least 128 Kb/s meanwhile, so it holds no question up more than the slowest links do.

A tested rate is also remembered for as long as the roster's stands and the link has not fallen behind: by the coordinator, and in the branch's file. It was remembered for 20 s. A connected branch never doubted its rate, so a restarted one has no more reason to.

## What it gains alone

`lab sim --branches 80 --counters 5000000 --rate 3000 --seed 4602 load,operators=400,analysts=40,rushes=2m,for=3m`, which begins 5 s after the links connect. One seed, of 823 questions:

| | Refused | p90 | p99 of the answers |
| --- | --- | --- | --- |
| before | 81 | 32 s | 23.8 s |
| after | 31 | 9.8 s | 16.7 s |

After a minute's idling it gains nothing, since no rush meets the second test: with 1M counters, 12 and 4 were refused before, and 14 and 2 after.
`TestNoReferenceLinkHoldsQuestionsBackAfterItsFirstTest` passes on 2,400 links.

## What is left

The first test still takes up to 55% of an allowance behind a bucket of 64 KB, and first-time questions in the next 20 s took up to 15 s. No test can be cheaper than the bucket ([182](182-a-test-of-half-a-second.md)). It now happens once in a branch's life.
A link that is slower than its roster is still tested after one, two, four hours and so on, when it is lightly used.
