# Bug 584: A waiting shipper missed a deleted file after a restart, or under `copytruncate`

**How it showed.** The branch was down, and somebody deleted an unread file with 500 requests. The exact answer lacked them, with no sign. Either the shipper had been started during the outage, or the files were dated copies of `copytruncate`.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** [Bug 551](551-a-file-deleted-while-the-shipper-waits.md)'s fix counts the files that take the live name. That count begins at the first look, which needs the branch, and `copytruncate` brings no such files.

**Fix.** That of [bug 582](582-a-log-emptied-while-the-shipper-waits.md), which notes each live file's first lines at each failure, and needs no count. It has the same limit and the same cost.
An outbox that has never reached its branch notes nothing, since the path may yet be corrected.

**Test.** `ship.TestADatedFileThatIsDeletedDuringAnyWaitIsAdmitted`.

**Tests that are gone.** Commit `540b1430` took out `TestADatedFileThatIsDeletedDuringAnyWaitIsAdmitted`.
