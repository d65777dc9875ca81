# Bug 1355: a changed `--etcd-ca` was not read again

**How it showed.** A coordinator went on refusing etcd's certificate after the file had been given the right authority.

**Found by** a model testing the operator's tools.

**Cause.** etcd's library reads the client's own certificate for each connection, and the authority only once.

**Fix.** Each connection builds its TLS settings from the files.

**Test.** `enrol.TestACoordinatorTakesUpEtcdsNewAuthority`.
