# Bug 124: a link's first test overflows it (open)

**How it showed.** `TestALinkWithARightRosterDropsNothing` had been replaced by a weaker test ([journal 152](../../checks/152-auditing-the-tests.md)). It is back as it was first written, and fails.

**Found by** that audit of the tests.

**Cause.** A long test is one burst, so that a token bucket cannot refill while it runs ([journal 182](../../decisions/link/182-a-test-of-half-a-second.md)). A slow link drops most of it, and the site's other packets of that half second.

**Fix.** We went back to a test of 192 KB at the roster's rate, for rosters of 512 Kb/s or more, and nothing was dropped. But a bucket of 64 KB hides a third of such a test, so links with 70% of their roster's rate passed it.
Small calls then took 68% of them for as long as they came, as they do at `368bc46` (69%). That is worse than half a second of loss, so it was taken back.
To prove 90% of 512 Kb/s without going faster takes 10 s of the whole link, which is all of a window's share.

We then built the long, gentle test in its place: 97% of the roster's rate, for 384 KB or 640 KB, stopped as soon as the link falls behind. It broke the share, which is worse than this bug.
With 384 KB, links of 128 Kb/s with a bucket of 64 KB and 190 in the roster carried 85 to 89% for 20 s, and right rosters of 512 Kb/s were rated at 386. With 640 KB, the test alone took 51% of those.
The first is no matter of tuning. At a pace *R*, a link of rate *r* with a bucket *B* shows nothing until it has carried *B* × *R* ÷ (*R* − *r*). Here that is 200 KB, and its allowance is 160 KB.

**Why it is open.** Take a link of 512 Kb/s with no bucket, and one of 128 Kb/s with a bucket of 64 KB, both with 512 in the roster. A sender that overflows neither keeps near 512 Kb/s, and sees the same on both for over a second.
After *t* seconds it has proved only 512 Kb/s less 64 KB ÷ *t*. To prove the 80% that `TestTheSlowerWaysRateIsKnownSoonAfterConnecting` asks for takes 5 s of the whole link, and `TestATestCostsLittleMoreThanTheBucket` allows 1.5 s.
In those 1.5 s the sender has sent 98 KB, and a link of 256 Kb/s with a bucket of 64 KB passes them just as one of 512 does. The first of those tests has both links, and wants at least 410 for one and at most 256 for the other.
So a fix must give up one of those: each start would hold the whole link for 5 s, or links would be rated lower for good. The burst keeps to the share, since what a link drops is not carried.

**It is now rare.** A tested rate is [remembered across restarts](../../decisions/link/460-a-short-check-in-place-of-a-second-test.md), so a link with a right roster is tested once. [Beside real TCP](../../decisions/link/464-beside-tcp.md) the test added 0.1 s to a till's p99 on an idle link of 1 Mb/s.

**Test.** `TestALinkWithARightRosterDropsNothing`, which is marked. `TestTheShareHoldsWhereABucketHidesAWrongRoster` is what a fix must not break.

**Cost.** None.
