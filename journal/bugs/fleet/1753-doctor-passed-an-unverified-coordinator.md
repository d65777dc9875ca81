# Bug 1753: `doctor` passed a coordinator that had no store

**How it showed.** With etcd down no answer was exact, but `treetop doctor coordinator` found nothing.

**Found by** a model testing the operator's tools.

**Cause.** It looked only for `outdated` in the reply of `/readyz`.

**Fix.** `unverified` is a problem too.

**Test.** `doctor.TestACoordinatorWithoutItsStoreFails`.
