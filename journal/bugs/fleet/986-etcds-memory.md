# Bug 986: etcd outgrows the manual's 2 GB (open)

**How it showed.** In `etcd-memory`, saves of 705 KB took etcd past 2 GiB after about 1,600 answers.

**Found by** a model testing Treetop beside other programs.

**Cause.** etcd keeps its last 5,000 writes in memory, and each fresh answer saves the marks of all fed branches.

**Fix.** None was built. Much of a save is digests, which do not compress, so it needs a smaller format of marks.

**Test.** `roster.TestTheLargestFleetsSavesFitTheMemoryOfEtcd` is expected to fail.

**Cost, and what is left.** By arithmetic, 2,400 branches stay within 2 GB, and 10,000 do not.
