# Bug 504: a coordinator that is put back between two dials is shown no stamp for a minute (partly open)

**How it showed.** The only coordinator was restored from a backup, and an added branch, which it refused, made it outdated. It was restored once more 10 s later, so quickly that no dial failed.
From 25 s after that start until 56 s, exact answers left out the added branch.

**Found by** a question about [bug 500](bug-500-a-testimony-silenced-the-witness.md), and a run with real processes. The pause is older than the fix of bug 297.

**Cause.** A refused branch shows its stamp once a minute, and sooner only after a dial that was no refusal. A coordinator on an old disk awaits witnesses for 25 s.

**Fix.** The reply to a stamp now says whether the coordinator is outdated. While it is, a branch with one coordinator pauses for only 3 s, so it shows the stamp after nearly every dial. The case now gets 503 within 3 s.

Each refusal also names the time of the coordinator's start, and a refusal in other words than the last ends the pause. That covers a coordinator that was not outdated before the restore.

**Second fix.** A handshake that fails, for a certificate that has expired or is from across a rotation, ends in an alert of TLS, which has no words. But the coordinator's own certificate comes before that.
The time of its start now goes with the certificate, in the place of a stapled OCSP response (`link/refusal.go`), and a new one ends the pause. That adds no handshake, so it also serves a branch that dials [several addresses](bug-507-showings-took-the-link.md).
A coordinator of an earlier build names no process. If it is the only one, it is shown the stamp after nearly every dial, as an outdated one is.

With real processes, the witness was from after a rotation, and the coordinator was killed, put back and started at once. On `0e3b8df` exact answers lacked the witness from 25 s on.
The case now gets 503 within 8 s: with one address or two, whether or not the coordinator was outdated before, and with one address also at a coordinator of that build.

**Still open** if the branch runs an earlier build, or the coordinator does and the branch dials several addresses. Both still showed with real processes. The answers stop once the minute is over.
In the first the pause is that build's. In the second nothing shows the restart, and to show the stamp to each coordinator after every dial was tried: it took up to 85% of a link, which is bug 507.
To await witnesses for 85 s would cover the first too, but would more than treble the outage after every restore, for good.

**Tests.** `link.TestARefusalTellsOneProcessFromTheNext` and `TestAFailedHandshakeTellsOneProcessFromTheNext`. In `enrol`, `TestAnotherProcessIsShownTheStampAtOnce`, `TestAProcessThatRefusesWithoutWordsIsShownTheStampAtOnce`,
`TestACoordinatorThatIsPutBackBetweenTwoRefusalsIsShownTheStampInTime`, `TestAnOutdatedCoordinatorIsShownTheStampAfterEveryDial` and `TestACoordinatorThatLacksNothingIsShownTheStampOnceAMinute`.
`TestOneOfSeveralCoordinatorsOfAnEarlierBuildIsShownTheStampInTime` is marked as open.

**Cost.** The reply gains the field `outdated`, and a handshake about 40 bytes. Earlier builds pass over both. While a lone coordinator is outdated or runs an earlier build, each branch that it refuses makes up to twice as many handshakes, and the added ones are outside the share.
Nobody vouches for the time of a start, so a stranger who answers a branch's dials can have it try one showing after each, in envelopes. Anyone who dials a coordinator can learn when it started.
