# Bug 3681: a wrong fall lasted for ten seconds

**How it showed.** In `TestFleetKeepsItsPromises`, seed 470263736, a healthy branch on 20 Mb/s was `late` for 9.4 s after its host had stalled. The record does not have the link's rate, so the cause is inferred from the length, which the rig reproduces.

**Cause.** A stall can take a rate so low that the link counts as slowed. Three things then put off the test that restores it:

| | Slowed for |
| --- | --- |
| The test waited for 3 s | 3 s |
| It was made of waiting pieces, whose last acknowledgement also covered later packets. It timed nothing, and so failed | 6.3 s |
| What the fall was charged filled the share at the new rate, so the test waited 7 s more for room | 10.2 s |

**Fix.** A short test begins and ends with padding, which is acknowledged at once. And while a link counts as slowed, and until two tests have failed since it had its usual rate, each follows after 1 s and needs no room.
Of 100 stalls on the rig, 32 left the link slowed for up to 6.3 s. The same 32 now last under 2 s.

**Cost.** A link that has really slowed so far pays for two tests sooner. Each is 0.25 s of its rate, or two packets. [Journal 3420](../../decisions/link/3420-no-room-is-kept-from-a-question.md) left out a prompt test after every fall for that reason. This one is only for a fall that leaves the branch out of answers.

**Test.** `protocol.TestALinkIsSlowedOnlyBrieflyAfterAStall` and `TestAWrongFallIsTestedThoughItHasFilledTheShare`.
