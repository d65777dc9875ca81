# Bug 586: an older stamp ended the wait for witnesses for good

**How it showed.** Headquarters was rebuilt from backups. b0 showed a new coordinator the stamp of version 2, and a second coordinator then brought that version. The first gave exact answers on it, until b2 dialled with version 3, within the 25 s.
A lone coordinator did the same once a lost revocation had been sent again.

**Found by** a tester of the operator's tools, with real processes.

**Cause.** An outdated coordinator stops waiting, so that it can say what is wrong and take the cure. Nothing took up the wait again after the cure.

**Fix.** The fleet notes that its wait was cut short. Until the 25 s are over, the coordinator is ready only while it is outdated, and a restart begins the wait again.
A question, invitation or edit that was waiting for the cure waits for the witnesses too.

**Tests.** `coordinator.TestAnOlderStampDoesNotEndTheWaitForALaterWitness`, `TestAQuestionThatWaitsForACureWaitsForALaterWitnessToo` and `TestACoordinatorThatWasCuredInItsWaitBecomesReadyByItself`. The tester's three cases now give no answer on an old roster.

**Cost.** After a cure in the first 25 s, even by `accept-roster`, the coordinator is not ready for the rest of them.

**Tests that are gone.** Commit `02d567ec` took out all that this entry names.
