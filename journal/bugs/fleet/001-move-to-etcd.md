# Bug 1: the move to etcd dropped confirmed changes

**How it showed.** After a single coordinator was given `--etcd`, its old roster file was in force again. If a new coordinator had started first, the roster, marks and revocations were all gone.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** `fleet.db` was brought along only if etcd was empty, and the roster file was then applied as if the fleet were new.

**Fix.** A ledger now has two stores: etcd, and a copy in `fleet.db` (`roster/save.go`). It merges both into memory at every start, and writes memory back to both. Records merge in any order, so the move is no special case. The file is applied to a new fleet only if neither store has a roster.

Three holes were closed later. That two rosters had been changed apart was known only in memory, so a restart forgot the one that gave way: it is now stored as a rival. An edit in a new coordinator's first moments made such a pair: it now waits for the branches. And the roster that an earlier build had left in `fleet.db` could replace etcd's newer one at the upgrade, if its version was higher: that start now fails, and says how to choose.

**Test.** `test/e2e/etcd_migration_test.go`, `test/e2e/roster_witness_wait_test.go`, `revocation_lasts_test.go`.

**Cost.** Each coordinator with etcd also writes to its own disk. Two rosters that were both edited before the move cannot be merged: the higher version stands, and questions are refused until `treetop accept-roster`.

**Tests that are gone.** Commit `02d567ec` took out `revocation_lasts_test.go`.
