# Bug 574: a waiting reload undoes an edit that changed nothing (open)

**How it showed.** A coordinator was restarted while one branch was slow. Its file left out a branch by mistake, and it got SIGHUP. A second later the full roster was sent, and confirmed as version 1.
Then the reload ran, and exact answers lacked that branch, in 8 runs of 8.

**Found by** a tester of operations, with real processes.

**Cause.** The fix of [bug 427](bug-427-a-waiting-reload-undid-an-edit.md) knows a later edit by its version, and the roster in force gets no new one when it is sent again.

**Fix.** A coordinator counts the rosters that it takes over HTTP. A reload applies nothing if that count has risen during its wait. A lock makes the check and the write one step.
It notes the file as read, so neither the next start nor a second signal that waits its turn applies it.

**What is left.** Such an edit leaves nothing in etcd, so a reload at another coordinator cannot see it. That would take a new field in the stored roster, and a write for each edit that changes nothing.
An edit in the quarter of a second after the signal can also still count as the earlier of the two.

**Tests.** `coordinator.TestAWaitingReloadGivesWayToAnEditThatChangedNothing`. `TestAWaitingReloadGivesWayToSuchAnEditAtAnotherCoordinator` is marked as open.

**Its tester** found that an unchanged roster which arrived before the signal cancelled the reload too, if it was stored after it. Rosters are now numbered as they arrive. `TestAnEarlierEditThatChangedNothingCancelsNoReload` shows that.

**Cost.** Such a reload says that it applied nothing. Send the signal again. An edit over HTTP waits while a reload writes, and the other way round.
