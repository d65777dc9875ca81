# Bug 115: pki rotate handed on a damaged hash secret

**How it showed.** With one bit of the secret changed in `authority.key`, `rotate` replaced `coordinator.pem` with a file that no data folder fits.

**Found by** the readers of `368bc46`, who [suspected it](../../checks/258-the-suspicions.md).

**Cause.** No signature or checksum covered the secret.

**Fix.** Each bundle now has a checksum of it. An `authority.key` without one is compared with another bundle of its folder.

**Test.** `TestADamagedSecretIsNotHandedOn`.

**Cost.** One more block in each bundle, which earlier builds pass over.
