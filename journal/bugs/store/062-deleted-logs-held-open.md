# Deleted logs that freed no space

**How it showed.** The branch's disk was full. Deleting counted logs made no room, so the branch never recovered.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**The cause.** The shipper keeps every file open during a poll, and the poll was waiting for the branch.

**The fix.** After each failed attempt it closes the files that are deleted and fully counted. One with uncounted lines stays open, since that is their only copy.

**Tests.** `ship/room_while_waiting_linux_test.go`.

**The cost.** A log that is deleted during a stalled replay is no longer replayed from. That loss is reported.

**Tests that are gone.** Commit `540b1430` took out `ship/room_while_waiting_linux_test.go`.
