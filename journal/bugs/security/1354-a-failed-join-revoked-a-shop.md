# Bug 1354: a join at another fleet's machine revoked the shop's own

**How it showed.** An invitation was pasted at a machine of the same name in another fleet. The join failed there, but had used the invitation and revoked the working machine.

**Found by** a model testing headquarters, by reading.

**Cause.** Only the grant showed the machine which fleet had answered.

**Fix.** The request has a digest of the machine's present fleet, and a coordinator of another refuses it before it stores anything. The machine still checks the grant, for coordinators of `4b159d91`.

**Test.** `enrol.TestAJoinAtAnotherFleetsShopUsesNothingUp`.
