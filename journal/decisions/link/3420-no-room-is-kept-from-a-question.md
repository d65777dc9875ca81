# No room is kept for a test from a question that it could carry

## The problem

[One link held a real rush up for 13 s](../planning/3161-the-simulation-missed-two-stalls.md). It has 128 Kb/s up behind a bucket of 3,896 bytes. On an idle rig it gets no check at all, so our first reproduction failed.
If a handshake has just drawn on the bucket, the first test shows too little of it. A coordinator's stall of 0.1 to 0.2 s then passes the check, and 60% of the allowance was kept for a second test.
`TestAStallDuringACheckHoldsNoRushUp` does that: about 38 of 100 seeds were late, by up to 15 s, and now none is.

## The decision

- A long test on a link in use takes only room that is there. Background messages leave room for one that is owed. Questions do only once they have waited for the share for over 20 s, or an overloaded link would never recover.
- The hourly test is skipped where it would leave less than the slowest link's allowance, until a question has waited for that link's share.
- A check waits up to 40 s for a rush to pass, and must outrun three times the rate, not twice.
- A fall is taken back, with its charge, if the packets in flight then arrive at the old rate.

We did not delete the check, since a link with few calls would then stay underrated.

## The sweep

`TestNoLinkHoldsARushUp` gives each reference link a rush of 100 to 140 KB. Its bound is 2.5 to 4 s beyond an ideal link of 128 Kb/s, and a second more for each 3 KB over 110.

| Links of 2,400 beyond the bound, seed 7 | Before | As built | With the repair patch below |
| --- | --- | --- | --- |
| at the test that is due after two busy hours | 36 | not run again | 0 |
| a network that stalls for up to 0.9 s | 9 | 5 | 0 |
| hosts that stall for up to 0.4 s | 7 | 7 | 0 |
| five other cases | 0 | not run again | 0 |

With the patch, seeds 770113 and 385943 each had one, about 0.3 and 1.5 s over. On a quiet host, real rushes had a p99 of 2.59, 2.40 and 2.41 s, also with that patch. The build before had 2.78, 3.68 (its emulator was late) and 2.50. Neither stalled, so these show only that nothing got worse.

**The bend is at 110 KB, not 150.** Parity and copies add 10 to 17 KB, and the reserve for short calls holds 26 KB at the rush's end. At 140 KB the longest reply is 8 to 10 s late on a healthy link.

## What was tried

These are about 2,000 slow links with 110 KB each, and how many were over 3 s late.

| | Gain | |
| --- | --- | --- |
| Taking a fall back | 30 to 7, where the network stalls | kept |
| A short test 1 s after a first fall | 30 to 6, or 7 to 2 beside the above | left out: it spends a link that has really slowed |
| [One repair, not a whole flight, on a stalled host's word](3420-one-repair-on-a-stalled-hosts-word.patch) | 119 to 43 where hosts stall. Needless repairs were up to 29 KB of a rush | **left out:** `TestTheFirstCrashesKeepToTheShare` then passed the share in a third of its runs with five coordinators. We did not find why. It failed 1 of 82 before, and 2 of 28 without the patch |
| A long message's quota of 0.97 and 0.3 | at 125 KB, 28 to 3 of 1,000 | left out: a reply of two packets then waited 4.6 s behind a long one |
| No repair at all on that word | | a lost short reply is then never sent again |

## What is left

The first test still costs [up to 88 KB](3002-what-the-first-test-costs.md). A check that passes by mistake still leads to a long test, and a rush that begins in the next 20 s lacks its 25 KB or so.
