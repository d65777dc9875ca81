# Bug 504: a coordinator that is put back between two dials is shown no stamp for a minute

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** The only coordinator was restored from a backup, and an added branch, which it refused, made it outdated. It was restored once more 10 s later, so quickly that no dial failed.
From 25 s after that start until 56 s, exact answers left out the added branch.

**Found by** a question about [bug 500](../security/500-a-testimony-silenced-the-witness.md), and a run with real processes. The pause is older than the fix of bug 297.

**Cause.** A refused branch shows its stamp once a minute, and sooner only after a dial that was no refusal. A coordinator on an old disk awaits witnesses for 25 s.

**Fix.** The reply to a stamp now says whether the coordinator is outdated. While it is, a branch with one coordinator pauses for only 3 s, so it shows the stamp after nearly every dial. The case now gets 503 within 3 s.

Each refusal also names the time of the coordinator's start, and a refusal in other words than the last ends the pause. That covers a coordinator that was not outdated before the restore.

**Second fix.** A handshake that fails, for a certificate that has expired or is from across a rotation, ends in an alert of TLS, which has no words. But the coordinator's own certificate comes before that.
The time of its start now goes with the certificate, in the place of a stapled OCSP response (`link/refusal.go`), and a new one ends the pause. That adds no handshake, so it also serves a branch that dials [several addresses](../security/507-showings-took-the-link.md).
A coordinator of an earlier build names no process. If it is the only one, it is shown the stamp after nearly every dial, as an outdated one is.

With real processes, the witness was from after a rotation, and the coordinator was killed, put back and started at once. On `0e3b8df` exact answers lacked the witness from 25 s on.
The case now gets 503 within 8 s: with one address or two, whether or not the coordinator was outdated before, and with one address also at a coordinator of that build.

**Third fix.** A coordinator of an earlier build that is one of several addresses was still shown the stamp only once a minute. To show it after every dial had taken up to 85% of a link, which is bug 507. The pause is now 10 s, so it follows every second dial.
On a simulated link of 128 Kb/s, with round trips of 20 and 600 ms:

| Pause | A restarted coordinator had the stamp within | Busiest 20 s, with two to four addresses | With six |
| --- | --- | --- | --- |
| 60 s | 38 s, in the runs that we made | 35 to 50% | 62 to 77% |
| 10 s | 21 s | 40 to 61% | 67 to 76% |
| 3 s | 12 s | 53 to 72% | 98 to 100% |

**Still open** if the branch runs an earlier build. That still showed with real processes. The answers stop once the minute is over.
The pause is that build's, and only a dial that ends in other words cuts it short. Across a rotation the branch ends the handshake itself, so the coordinator has no say in the words.
It could only leave a dial unanswered. It cannot tell those branches from the others, so every witness would come up to 13 s later, and some after the 25 s.
To await witnesses for 85 s would cover it, but would more than treble the outage after every restore, for good.

**Tests.** `link.TestARefusalTellsOneProcessFromTheNext` and `TestAFailedHandshakeTellsOneProcessFromTheNext`. In `enrol`, `TestAnotherProcessIsShownTheStampAtOnce`, `TestAProcessThatRefusesWithoutWordsIsShownTheStampAtOnce`,
`TestACoordinatorThatIsPutBackBetweenTwoRefusalsIsShownTheStampInTime`, `TestAnOutdatedCoordinatorIsShownTheStampAfterEveryDial` and `TestACoordinatorThatLacksNothingIsShownTheStampOnceAMinute`.
`TestOneOfSeveralCoordinatorsOfAnEarlierBuildIsShownTheStampInTime` and `TestOneOfSeveralCoordinatorsOfAnEarlierBuildIsShownTheStampAfterEverySecondDial`. `link.TestABranchOfAnEarlierBuildTellsOneProcessFromTheNext` is marked as open.

**Cost.** The reply gains the field `outdated`, and a handshake about 40 bytes. Earlier builds pass over both. While a lone coordinator is outdated or runs an earlier build, each branch that it refuses makes up to twice as many handshakes, and the added ones are outside the share. Several coordinators of an earlier build add up to 14 points to [bug 508](../link/508-showings-are-outside-the-share.md).
Nobody vouches for the time of a start, so a stranger who answers a branch's dials can have it try one showing after each, in envelopes. Anyone who dials a coordinator can learn when it started.

**Tests that are gone.** Commit `0e3f6ea8` took out `TestABranchOfAnEarlierBuildTellsOneProcessFromTheNext`, `TestACoordinatorThatIsPutBackBetweenTwoRefusalsIsShownTheStampInTime`, `TestACoordinatorThatLacksNothingIsShownTheStampOnceAMinute`, `TestAFailedHandshakeTellsOneProcessFromTheNext`, `TestAProcessThatRefusesWithoutWordsIsShownTheStampAtOnce`, `TestAnOutdatedCoordinatorIsShownTheStampAfterEveryDial`, `TestAnotherProcessIsShownTheStampAtOnce`, `TestOneOfSeveralCoordinatorsOfAnEarlierBuildIsShownTheStampAfterEverySecondDial` and `TestOneOfSeveralCoordinatorsOfAnEarlierBuildIsShownTheStampInTime`. Commit `7fd57282` took out `TestARefusalTellsOneProcessFromTheNext`.
