# Bug 326: after a theft, an old or empty disk went unnoticed

**How it showed.** The only coordinator's machine was stolen. After `pki rotate --stolen`, a new one with an old or empty folder gave exact answers without a confirmed branch, and with a revoked one.

**Found by** the tester of the operator's tools, with real processes.

**Cause.** Stamps under a stolen authority were ignored and replaced, so that a thief could not stop the answers. Just after the rotation, every stamp in the fleet is such a one.

**Fix.** Such a stamp is now held against the ledger, and can make it outdated. It does nothing else: it renumbers no roster, ends no invitation, counts towards no confirmation, and at most 64 are kept.
An `accept-roster` [that writes one off](365-an-unrelated-write-off.md) stores the names of the stolen authorities with the roster, and every coordinator then ignores all stamps under them, also those that are yet to be made. A later theft starts afresh. Saved doubts now outlast a rotation.

Heeding those stamps only on a disk that looks old was considered. But neither a recent snapshot nor an old etcd looks old.

**Tests.** `e2e.TestAnEmptyDiskIsNoticedAfterATheft` and `roster.TestOneRecoveryEndsAllThatAThiefsStampsCanDo`.

**Cost.** A thief who can reach the branches' port can stop the answers once for each theft, at any time after the rotation, until an administrator runs `accept-roster`.
An empty disk with a true roster file can need that command too after a theft. The record `roster` gains `void`, and each saved doubt names its authority.
