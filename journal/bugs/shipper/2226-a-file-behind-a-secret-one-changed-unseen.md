# Bug 2226: A file behind a secret one changed unseen

**How it showed.** After an upgrade, a snippet that only a root-only file included gained an `access_log`. An exact answer had 5 requests for 35.

**Found by** a model testing the set-up of spools.

**Cause.** Only a set-up knew of files behind one that the keeper may not read.

**Fix.** Root lists the files of the settings in `SPOOL.files`, at each set-up and each start of the packaged keeper. A change to one that the keeper cannot reach is a gap.

**Test.** `setup.TestAChangeBehindASecretFileIsAGap`.

**Cost.** A harmless change since the last set-up is a gap too, until the keeper may read the secret file. [2227](2227-a-new-file-behind-a-secret-one-went-unseen.md) extends this to new files.
