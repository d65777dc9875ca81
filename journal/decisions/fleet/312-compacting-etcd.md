# 312: Compacting etcd

**The problem.** Compaction ran after a successful write, every five minutes, and dropped its error. So it failed unseen for a user that is not root (etcd 3.7.4), never ran once etcd was full, and kept five to ten minutes of history however fast marks were written.

**Options.**

- Leave it to `--auto-compaction-retention`. That is off by default, so a default etcd would fill up. It also goes by time or revisions, not bytes, and lifts no alarm.
- Compact from the coordinators, apart from the writes. We chose this.

Each coordinator compacts after 32 MiB of its own writes, or five minutes. In the test 320 MiB pass through a quota of 160 MiB with no failed write.

A write that finds etcd full starts etcd's own procedure: compact, defragment, disarm. With three members and a quota of 8 MiB, the test fills etcd and recovers twice in 8 s, or in 25 s with one member down (loopback, a busy machine).

A user that may not compact cannot be helped. It logs the flag to set, and stops once it sees that old revisions are gone. If etcd is full, it logs the three commands.
