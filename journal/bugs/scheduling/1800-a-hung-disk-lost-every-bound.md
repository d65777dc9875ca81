# Bug 1800: a disk that hung lost every bound at a restart

**How it showed.** A coordinator with etcd answered while its disk hung or took no write, and was restarted. A branch that was away then had no bounds. This was a form of [bug 224](224-a-floor-above-every-bound.md).

**Found by** that bug's marked test.

**Cause.** Etcd was told only that the folder was out of date, and not what it lacked.

**Fix.** Such an answer now leaves the heads in etcd, with all their edges, and the next process takes those. Answers that wait together share one write. Once the disk has the heads and a new deed, etcd's are removed. If etcd takes the deed's number but not the heads, the views are dropped as before.

**Test.** `engine/deed_test.go`, and `e2e/views_deeds_test.go` with a real etcd. Eight tests demanded that the next process has no views, so that it names no older snapshot. They now demand that it has the very heads of the last answer.

**Cost.** None on a sound disk. On a failed one, each answer reads the heads from etcd and writes the parts that have changed: by our estimate 1 MB for 2,400 branches. Etcd is compacted by the bytes written. A full disk now waits for etcd, where it removed the heads.
