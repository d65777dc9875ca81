# Bug 574: a waiting reload undoes an edit that changed nothing

**How it showed.** A coordinator was restarted while one branch was slow. Its file left out a branch by mistake, and it got SIGHUP. A second later the full roster was sent, and confirmed as version 1.
Then the reload ran, and exact answers lacked that branch, in 8 runs of 8.

**Found by** a tester of operations, with real processes.

**Cause.** The fix of [bug 427](427-a-waiting-reload-undid-an-edit.md) knows a later edit by its version, and the roster in force gets no new one when it is sent again.

**Fix.** A coordinator counts the rosters that it takes over HTTP. A reload applies nothing if that count has risen during its wait. A lock makes the check and the write one step.
It notes the file as read, so neither the next start nor a second signal that waits its turn applies it.

That left two cases. Such an edit left nothing in etcd, so a reload at another coordinator could not see it. Now it takes a number in the roster's record (`roster/resent.go`), which the reload checks in the same atomic step as its write.
And a reload counted from its own beginning, a quarter of a second after the signal. Now the coordinator is told of the signal as it comes.

**Tests.** `e2e.TestAWaitingReloadGivesWayToAnEditThatChangedNothing`, `TestAWaitingReloadGivesWayToSuchAnEditAtAnotherCoordinator` and `TestAReloadGivesWayToARosterThatWasSentJustAfterItsSignal`,
`roster.TestAReloadGivesWayOnlyToALaterRosterAtAnotherCoordinator`, and `TestASignalIsNotedBeforeItsReloadBegins` in `cmd/treetop`. With real processes, both cases lost the branch before the fix, and keep it now.

**Its tester** found that an unchanged roster which arrived before the signal cancelled the reload too, if it was stored after it. Rosters are now numbered as they arrive. `TestAnEarlierEditThatChangedNothingCancelsNoReload` shows that.

**Cost.** Such a reload says that it applied nothing. Send the signal again. An edit over HTTP waits while a reload writes, and the other way round.
With etcd, a roster that changes nothing costs a write, and the record gains `resent`. One that went to another coordinator just before the signal cancels the reload too, if etcd had yet to tell of it.
A coordinator of an earlier build neither numbers such rosters nor gives way to them.
