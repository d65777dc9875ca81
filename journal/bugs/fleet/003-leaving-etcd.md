# Bug 3: a coordinator without its etcd forgot everything

**How it showed.** A coordinator that was restarted without `--etcd` had no marks and no revocations, and answered exact.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** Nothing was written to `fleet.db` while etcd was in use.

**Fix.** The copy of [bug 1](001-move-to-etcd.md) is the very file that a single coordinator uses. A folder that an earlier build used with etcd, and that has no roster, is refused without `--etcd`.

**Test.** `coordinator/leaving_etcd_test.go`.

**Cost.** None beyond that of bug 1.

**Tests that are gone.** Commit `c11d8666` took out `coordinator/leaving_etcd_test.go`.
