# Bug 986: etcd outgrew the manual's 2 GB

**How it showed.** In `etcd-memory`, saves of 705 KB took etcd past 2 GiB after about 1,600 answers.

**Found by** a model testing Treetop beside other programs.

**Cause.** etcd keeps its last 5,000 writes in memory, and each fresh answer saved the marks of all fed branches in one.

**Fix.** A write of marks to etcd has at most 160 KB, unless one record is larger. A save could already take several writes. We first thought that it needed a smaller format, but etcd counts writes and not bytes.

**Test.** `roster.TestTheLargestFleetsSavesFitTheMemoryOfEtcd`. It now measures the largest write, and not the whole save.

**Cost.** The case now ends at 1.12 GiB after 5,200 answers. At 53 bytes a branch, a fresh answer takes one more write to etcd for each 3,000 fed branches after the first 3,000.
