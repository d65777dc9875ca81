# Bug 391: a coordinator that was short of descriptors set aside its own `fleet.db`

**How it showed.** With few file descriptors left, a coordinator renamed its older states to `fleet.db.found-TIME`, and advised putting them back.

**Found by** the tester of the fix of [bug 342](342-a-backup-under-a-running-coordinator.md), with real processes.

**Cause.** A file that could not be opened counted as another's. The next write made the opposite mistake: it deleted a swapped-out backup that it could not open.

**Fix.** The write fails in both cases, and the next one looks again. Only a file of another user is set aside unread.

Three leads of the same tester were followed too.

- A hard link of `fleet.db` in another folder passed for the original. The file now names its folder's time of birth too.
- On a disk with no times of birth, so could a copy that got the same inode. The file's handle, which has a generation, now stands in for that time.
- A `fleet.db` that is a mount point by itself worked under `368bc46`, but cannot be replaced by renaming. The error now says to mount the folder, and so does the changelog.

**Test.** `roster.TestAStoreThatIsShortOfDescriptorsSetsNothingAsideAndLosesNothing`, `TestAHardLinkInAnotherFolderIsACopy`. The last two leads need mounts, and were tried by hand.

**Cost.** `own-file` is longer. The shorter form is still accepted, except on a disk with no times of birth, where the first start takes the file for a copy. So does a start after `fleet.db` alone was moved to another folder.

**Limit.** A hard link that is moved back into the same folder passes for the original, as a snapshot of the disk does. So can a copy with the same inode, where there are neither times of birth nor handles.
