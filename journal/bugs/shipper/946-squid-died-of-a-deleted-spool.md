# Bug 946: Squid died of a deleted spool

**How it showed.** `squid -k rotate`, 22 s after the spool was deleted, ended in a segment violation (`squid-rotate-without-spool`).

**Found by** a model reproducing the known issues.

**Cause.** Squid writes to a log that it has failed to open again. Only root may make the spool, and nothing did so before the next boot or logrotate.

**Fix.** The keeper exits when the spool is gone, and its unit makes the file as root at each start. A folder that the keeper may write would let it plant a link for root's nginx to open.

**Test.** `main.TestAKeeperCanExitOnceItsSpoolIsGone`.

**Cost, and what is left.** A rotation by hand within 15 s of the deletion still kills Squid, and so does any without the package's unit, as in that case's script. `deploy.TestSquidOutlivesARotationJustAfterItsSpoolIsDeleted` is expected to fail.
