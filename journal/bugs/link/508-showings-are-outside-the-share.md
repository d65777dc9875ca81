# Bug 508: showings of a stamp are outside the share

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** Four coordinators had an old roster that lacked a branch on 128 Kb/s, and refused it. In its first 50 s, its busiest 20 s took 53% of the way down on `036f43a`, and 56% after the fix of [bug 507](../security/507-showings-took-the-link.md). The share is 50%. No answer was wrong.

**Found by** the tester of the fix of [bug 504](../fleet/504-put-back-between-two-dials.md), with real processes.

**Cause.** A refused branch shows its stamp to each coordinator, by a handshake of its own. The share pays for the dials, but not for those handshakes, and all of them begin at once.

**Fix.** A showing must arrive within the 25 s for which a coordinator on an old disk awaits witnesses, so it still waits for nothing. The dials give way instead. After a refusal, the next one waits while the share lacks 48 KB for each other coordinator (`leaveRoomForStamps`).
It waits no longer than 8 s in all, which is the pause of any long outage, so the longest that a witness takes is unchanged. A new certificate ends the wait, so a rotation costs no pause. A branch with one coordinator is as before.

These are the busiest 20 s of either way, with real processes, four coordinators, 128 Kb/s and round trips of 20 to 600 ms.

| Refusal | `0e3b8df` | Now | The last coordinator had the stamp after |
| --- | --- | --- | --- |
| Not on the roster | 65 to 73% | 43 to 48% | 9 s, and now 7 to 10 |
| The coordinators have missed a rotation | 60 to 65% | 55 to 58% | 13 to 32 s, and now 7 to 8 |

With three coordinators it now took at most 46%, and with two 44%. Keeping back 30 KB for each was tried first, and left 51% with three.

**Still open** with four coordinators across a rotation, and with more: a simulated link had 51 to 65% with five, and 72% with six. With a round trip of 600 ms it had up to 53% with two or three, and 55% with four.
From four coordinators on, the dials are already 8 s apart. To space them further, or to make a showing wait, would turn a busy link into a wrong answer.

**Tried: cheaper showings.** First a showing held back the early repeats of its hello, as a dial does. Then it also did without the post-quantum key, which fills a packet each way. On the simulated link with a round trip of 600 ms:

| Coordinators | As it is | No early repeats | Nor that key |
| --- | --- | --- | --- |
| 2 or 3 | 48 to 54% | 42 to 49% | 35 to 47% |
| 4 | 54% | 49 to 51% | 35 to 37% |
| 6 | 71 to 74% | 68 to 73% | 51 to 63% |

Neither was kept. The first gains little, and changes how every join and renewal is sent. The second weakens the encryption, and six still pass the share.
Each coordinator needs a dial and a showing within the same 25 s, so any cheaper handshake only moves the number.

**Test.** `link.TestABranchThatSeveralCoordinatorsRefuseKeepsToTheShare`, `TestDialsThatGiveWayStillBringTheStampInTime` and `TestANewCertificateEndsThePauseAfterARefusal`. `TestABranchThatIsRefusedOverALongLinkKeepsToTheShare` is marked as open.
They measure a link, and replace `enrol.TestShowingsToSeveralCoordinatorsWaitForRoom`, which demanded that showings wait.

**Cost.** A branch with several coordinators may connect up to 8 s after the cause of a refusal has gone, also early in an outage. In that first half minute, a coordinator that restarts is shown the stamp about 2 s later on average.

**Tests that are gone.** Commit `0e3f6ea8` took out `TestABranchThatIsRefusedOverALongLinkKeepsToTheShare`, `TestANewCertificateEndsThePauseAfterARefusal` and `TestDialsThatGiveWayStillBringTheStampInTime`. Commit `cc9905e7` took out `TestShowingsToSeveralCoordinatorsWaitForRoom`.
