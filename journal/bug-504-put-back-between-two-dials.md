# Bug 504: a coordinator that is put back between two dials is shown no stamp for a minute (partly open)

**How it showed.** The only coordinator was restored from a backup, and an added branch, which it refused, made it outdated. It was restored once more 10 s later, so quickly that no dial failed.
From 25 s after that start until 56 s, exact answers left out the added branch.

**Found by** a question about [bug 500](bug-500-a-testimony-silenced-the-witness.md), and a run with real processes. The pause is older than the fix of bug 297.

**Cause.** A refused branch shows its stamp once a minute, and sooner only after a dial that was no refusal. A coordinator on an old disk awaits witnesses for 25 s.

**Fix.** The reply to a stamp now says whether the coordinator is outdated. While it is, a branch with one coordinator pauses for only 3 s, so it shows the stamp after nearly every dial. The case now gets 503 within 3 s.

Each refusal also names the time of the coordinator's start, and a refusal in other words than the last ends the pause. That covers a coordinator that was not outdated before the restore.

**Still open** if either end runs an earlier build, or the handshake itself fails and the coordinator was not outdated when it last heard the stamp, or the branch dials [several addresses](bug-507-showings-took-the-link.md). That needs a branch whose certificate has expired or is from across a rotation,
that is refused both before and after the restore, and is the only witness. The answers stop once the minute is over.

An alert of TLS has no words, so the fix does not reach it. We weighed two other cures, and built neither.
To show the stamp after every dial would double, for good and outside the share, the handshakes of every branch that is rightly refused. To await witnesses for 85 s would more than treble the outage after every restore.

**Tests.** `link.TestARefusalTellsOneProcessFromTheNext`, `enrol.TestAnotherProcessIsShownTheStampAtOnce`, `TestAnOutdatedCoordinatorIsShownTheStampAfterEveryDial` and `TestACoordinatorThatLacksNothingIsShownTheStampOnceAMinute` pass.
`TestACoordinatorThatIsPutBackBetweenTwoRefusalsIsShownTheStampInTime` is marked as open.

**Cost.** The reply gains the field `outdated`, which earlier builds pass over. While a coordinator is outdated, each branch that it refuses makes up to twice as many handshakes, and the added ones are outside the share.
