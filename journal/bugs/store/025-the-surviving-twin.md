# Bug 25: the twin that lacked batches was counted

**How it showed.** A branch's folder was copied to a new machine while the old one still took batches. When the old one was stopped, or was only slow, the copy was counted without them.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** Neither twin raised the mark while both were connected. And a second process was counted at once, before the first had answered.

**Fix.** Both twins raise the mark, which keeps a tip for each ([bug 19](019-lost-numbers-used-again.md)). A second process is not counted until the first has closed or fallen silent.
It need not wait if its hello names the same folder and the same boot, since it could not hold the folder's lock otherwise. So a plain restart is as quick as before.

**Test.** `test/e2e/disks_twins_test.go`, `e2e.TestTwoProcessesWithOneIdentityAreNotCounted`.

**Cost.** If a stray twin acknowledges batches, the real branch is behind until they are replayed or their loss is accepted.
A branch that comes back on another folder, or after a very quick reboot, is missing until its old connection is silent. That takes up to 20 s if the link was very slow or not yet tested.
