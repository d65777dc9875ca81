# Bug 50: `verify` and `restore` emptied whatever `lock` linked to

**How it showed.** Run as root on a folder that the service's user owns, they truncated a file outside it.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** Taking the lock opened `lock` for writing, and followed links.

**Fix.** The lock is on the directory ([bug 14](014-a-folder-taken-from-its-branch.md)). `verify` opens nothing for writing, and `restore` only files that it has just created.

**Test.** `TestALinkInADataFolderDoesNotLeadRootToEmptyAnotherFile` in `cmd/treetop`.

**Cost.** None.
