# Bug 415: a clean stop on a full or slow disk left a seat that no folder would end

**How it showed.** The only coordinator was restarted on a full disk, stopped, and started with room. The seat of the middle process stayed, and an edit that removed two of five branches got 503.
The seat also stayed when a coordinator whose syncs took 1.3 s was stopped.

**Found by** the tester of the fix of [bug 395](395-a-seat-that-no-longer-bound.md), with real processes. That fix caused it.

**Cause.** A stop ended the seat in etcd only after the folder's write, and the two shared 2.5 s. A folder that was full from the start never named the seat, so no later start ended it.

**Fix.** A seat that the folder neither names nor has cannot be resumed, so a stop ends it in etcd alone. The folder's write no longer counts against etcd's 2.5 s (`roster/seat.go`).

**Tests.** `roster.TestASeatThatNoFolderHasEndsWithItsProcess` and `TestAStopOnASlowDiskEndsTheSeat`.

**Cost.** A stop on a slow disk also waits for etcd's write. A seat can still stay in the ways of [bug 417](417-a-full-disk-keeps-a-seat.md).

**Tests that are gone.** Commit `88096316` took out all that this entry names.
