# Bug 2483: the doctor counts a coordinator with two addresses twice (open)

**How it showed.** A branch's flag and the fleet's settings had two addresses of one coordinator. The doctor warned for good that it was "connected to 1 of 2" (`doctor-counts-one-coordinator-twice`).

**Found by** a model testing the core.

**Cause.** The fix of [2281](2281-the-doctor-missed-an-added-coordinator.md) expected a connection for each address. A branch keeps the second in reserve.

**Fix.** In part, by undoing half of that. The doctor still tries each added address, but misses its connection only if UDP does not get through.

**Still open.** Two addresses in the flags give the warning, as they did in `4b159d91`. And there is again none for an added coordinator that answers UDP, but refuses the branch. Neither the doctor's probe nor `/readyz` tells an address in reserve from one that is refused. The link would have to report that, which was not built.

**Test.** `TestTheDoctorCountsNoCoordinatorAgainThatTheSettingsList` in `cmd/treetop`. `TestTheDoctorCountsACoordinatorOnceThatTwoFlagsName` is expected to fail.
