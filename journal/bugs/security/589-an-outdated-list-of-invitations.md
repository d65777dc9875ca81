# Bug 589: an outdated coordinator listed old serial numbers

**How it showed.** b1 had joined twice, and a lone coordinator got the `fleet.db` from between. The guide's steps for a theft then revoked b1's first certificate, and reported success. After the recovery the stolen machine, which had the second, was counted.

**Found by** a tester of the operator's tools, with real processes.

**Cause.** The list of invitations was served without the checks that guard the roster and the revocations.

**Fix.** It now has them: it waits until the coordinator is ready, and gets 503 if that is outdated or cannot tell.

**Test.** `e2e.TestAnOutdatedCoordinatorListsNoInvitations`. With real processes `treetop invite` now fails, and says why.

**Cost.** The list waits after a start. While it is refused, a serial number must come from `GET /v1/branches` or the audit log.
