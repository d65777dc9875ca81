# 3731. A read that waited for the disk

On [the whole fleet](../../checks/3404-the-whole-fleet-on-twice-the-hosts.md), 17 of the 19 slowest questions waited for one branch, whose host waited for its disk for half of that time. Its files should all have been in the kernel's cache.

## What a reply could wait for

| | Found | Now |
| --- | --- | --- |
| **The time of access.** Under `relatime`, the first read of a file since it was written changes its inode. That needs ext4's journal, which may be writing the same block of inodes for another file's sync | A dashboard's first poll is the first to read some baselines, and reads about 45 key files | The store's files are read with `O_NOATIME` |
| **The identity's file.** One reply a second looked at it, under a lock that is held while a renewal is saved | by reading the code | Replies use what the identity's own watcher last saw |
| A lock of the store that is held over a write | None. `TestAFirstReadWaitsForNoWrite` holds each write, sync, rename and removal of a few checkpoints until a first read has ended | |
| The last sync of a step, a new clock's agreement, and a new stamp or settings | Each is needed by a promise, and is waited for at most 0.25 to 2 s | unchanged |
| Files that have left the kernel's cache | A cache's machine may well evict them | [3730](3730-a-cold-dashboard.md) reads far fewer |

## The experiment

We put ext4 on a loop device, whose own file system we froze for 0.4 s while a thread synced a new file and a changed inode. Meanwhile another read 100 cached bytes of a file that had just been written.

| | Of 10 reads, how many waited for the thaw |
| --- | --- |
| as before | 10 |
| with `O_NOATIME` | 0 |

A sync of appended data held up neither of two reads, and in a shorter run with the changed inode one of two. So it depends on which inodes share a block.

**We cannot say that this is what held up that branch.** Twelve branches that sync would show as waiting for the disk even if no read did.
