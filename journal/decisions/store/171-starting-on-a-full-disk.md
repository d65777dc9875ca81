# Starting on a full disk

**The problem.** A start writes one thing: if the log has entries after its [witness](011-log.md), it copies them to a new segment. A crash can leave those, and so can a write that filled the disk.
With no room the branch refused to start. We saw it on a `tmpfs` of 4 MB, with the witness set back by one batch.

Those entries may have been acknowledged, so they cannot be left out. They may also be only in the kernel's cache.

| Option | What goes wrong |
| --- | --- |
| Keep a spare file, and delete it for room | The entries can take 32 MB and more, and whatever filled the disk can take the room first. |
| Write them again in place | A power loss could tear acknowledged entries, and a file system that copies on write needs room for that too. |
| Start, but as behind | It is safe, but the branch is then in no exact answer. |
| **Serve them, and copy them before the next write** | See below. |

The copy is now the first step of the log's next write, which the store already tries each second while its disk fails. Until it succeeds nothing is acknowledged, not even a duplicate.
On that `tmpfs` the branch starts, gives exact answers, refuses batches with 503, and takes them again a second after there is room.

The price: if the entries were never synced, and the power fails before there is room, a question has seen batches that are then gone. They were never acknowledged, so their producer sends them again,
and the coordinator's mark has the branch as behind until it does. Any other error than a full disk still stops the start, since that is when the cache is not to be trusted.
A new folder, and one that is to gain a counter, still need room to start.
