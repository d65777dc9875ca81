# Bug 1359: a clone on etcd did not stop the lone original

**How it showed.** In `clone-on-etcd-not-stopped`, a backup was started with `--etcd` while the original ran. The original later answered exactly without a lost batch that the clone had counted.

**Found by** a model testing the operator's tools.

**Cause.** Only a lone coordinator parted from the original of a copied `fleet.db`.

**Fix.** A copied file is parted as it is handed over, too.

**Test.** `TestALoneCoordinatorAndItsCloneOnEtcdAreNotBothInForce`.
