# Bug 87: `verify` passed a damaged `generation`, and failed on a read-only disk

**How it showed.** It called a folder sound on which the branch did not start. On a disk that the kernel had made read-only, it did not run.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** That file is the branch's, and `verify` asked only the store. Its lock needed a write.

**Fix.** It checks that file too, and takes a shared lock on the directory.

**Test.** `TestVerifyFindsADamagedGeneration` in `cmd/treetop`, and `store.TestAFolderOnAReadOnlyDiskCanBeVerified`.

**Cost.** None.
