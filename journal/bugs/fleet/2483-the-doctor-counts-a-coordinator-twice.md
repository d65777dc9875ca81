# Bug 2483: the doctor counts a coordinator with two addresses twice

**How it showed.** A branch's flag and the fleet's settings had two addresses of one coordinator. The doctor warned for good that it was "connected to 1 of 2" (`doctor-counts-one-coordinator-twice`).

**Found by** a model testing the core.

**Cause.** The fix of [2281](2281-the-doctor-missed-an-added-coordinator.md) expected a connection for each address. A branch keeps the second in reserve.

**Fix.** The link counts the addresses that it keeps in reserve, and `/readyz` gives that as `in_reserve`. The doctor expects a connection for each of the others. So it also notices an added coordinator that answers UDP and refuses the branch.

**Test.** `TestTheDoctorCountsNoCoordinatorAgainThatTheSettingsList` and `TestTheDoctorCountsACoordinatorOnceThatTwoFlagsName` in `cmd/treetop`.
