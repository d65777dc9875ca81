# Bug 340: a backup of `fleet.db` made a stale roster file pass for an edit

**How it showed.** A coordinator lost its disk, and was set up again with its first roster file and the newest `fleet.db`. The start applied that file at every coordinator, and exact answers left out confirmed branches.

**Found by** the tester of the operator's tools, with real processes, with and without etcd.

**Cause.** `fleet.db` notes the roster file as it was last read, and the version that it matched. That note went with the backup to a machine whose file had never been that one, so the difference looked like an edit.

**Fix.** A `fleet.db` that is not known to be the original loses the note's version when it is opened, before its first write. The start then only warns of a file that differs, unless its version line names the version in force.
The files of `368bc46` and `789d2df` do not name themselves, so they count as copies.

**Test.** `e2e.TestABackupOfFleetDBDoesNotMakeAStaleRosterFilePassForAnEdit`.

**Cost.** An edit that is made together with a restore, a move of the folder to another disk, or an upgrade from those builds waits for SIGHUP.

**Limit.** The original `fleet.db`, or a snapshot of its whole disk, beside a roster file that has gone back is the very state that a deliberate edit leaves, and the start applies that file.
