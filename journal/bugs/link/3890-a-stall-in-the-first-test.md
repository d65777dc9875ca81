# Bug 3890: a stall in the first test held questions up for a minute

**How it showed.** In a rush on a crowded machine (seed 990622), `b0793` held up all large questions for 55 s. It has 378 Kb/s up, and 1,559 in the roster. We have no trace of its rate, so the cause is inferred.

**Reproduced** on a virtual clock: on eight of that seed's links, either host or both stood still for 0.2 to 3 s at each moment of the first test. With stalls that go on for 15 s, a wrong rate lasted for up to 33 s. One stall in the first replies did no lasting harm.

**Cause.** A stall counts as time in which the link delivered nothing, so the test can show as little as 8 Kb/s. [A fall like that](3681-a-wrong-fall-lasted-ten-seconds.md) is doubted, and tested again at once, but a test's result was not.
Its first short test came after 3 s, and the next after 20 s and more. Each waited another 7 s for room, which the long test had used up several times over at so low a rate.

**Fix.** *The doubt:* a result that holds questions up is in doubt as a deep fall is, and is then tested as often.
*The late test:* a branch that woke sent the rest of its test at once. That showed no rate, and cost up to a whole allowance. A long test that is half a second late now ends.

Calls of 6 KB and of 600 bytes begin 8 s after connecting. Of 2,544 runs with one stall:

| | A call waited over 5 s | Over 10 s | The longest, s | Under 100 Kb/s for over 5 s |
| --- | --- | --- | --- | --- |
| before | 93 | 49 | 17.9 | 83 |
| the doubt alone | 39 | 20 | 17.5 | 0 |
| the late test alone | 11 | 6 | 14.2 | 10 |
| **both** | **3** | **0** | **6.5** | **0** |
| the revaluing (below) alone | 91 | 39 | | 83 |
| all three | 1 | 0 | 6.5 | 0 |

Of 1,908 runs in which the stalls never end, 14 had a wait of over 5 s, and one has now, of 16 s.

**The share.** With `-links 2400 -seed 7`, the busiest reference link carries 48.4% before and after, and no awkward link passes half.
Of 14,000 more awkward links, on seeds 1 to 3, the same 16 pass it before and after, by up to 55.9%, as in [3712](3712-a-restart-forgot-a-test.md).
A link that really has 32 to 64 Kb/s, with 128 or more in its roster, and is overloaded from its first second, passed its share before, with 70 to 77% in the mean. It now carries up to 2 points more.

**Not chosen.** *The revaluing:* bytes are revalued by the ratio of two rates, but a low rate's allowance is a third smaller than in proportion, so a test that was entered at 8 Kb/s costs half as much again.
The ratio of the allowances is exact, but gained little beside the others, and took awkward link 1358 from 49.3 to 50.4%. Its code is in `6c6d4d18`.

Doubting every fall below 115 Kb/s too cost those links 3 to 5 points, and gained nothing. Doubting only a test that had delivered far more than its rate explains spared them nothing.

**Tests.** `protocol.TestAStallInTheFirstTestHoldsQuestionsUpOnlyForSeconds`, and the two after it.

**What is left.**

- After such a stall a faster link is taken for 128 Kb/s until its next long test, which may be an hour or two away. That is the rate of a fifth of the fleet.
- If the coordinator or the network stands still for 3 s, most of the test's packets are never reported on, and all are paid for. A reply of 20 KB then took up to 7.3 s, in three of about 8,000 runs with the revaluing. Without that, a stall of the branch behind a large bucket makes it 12 s.
- `TestNoLinkHoldsARushUp` with `-links 2400 -seed 7` fails on 12 links, before and after, where the network or the hosts stall throughout a rush. A call is then up to 14 s late.
