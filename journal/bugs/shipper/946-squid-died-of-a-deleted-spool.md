# Bug 946: Squid died of a deleted spool

**How it showed.** `squid -k rotate`, 22 s after the spool was deleted, ended in a segment violation (`squid-rotate-without-spool`).

**Found by** a model reproducing the known issues.

**Cause.** Squid writes to a log that it has failed to open again. Only root may make the spool, and nothing did so before the next boot or logrotate.

**Fix.** The keeper looks for the spool ten times a second. If it may, it makes a deleted one again with the same owner and mode. Otherwise it exits, and its unit makes the file as root. A folder that the keeper may write would let it plant a link for root's nginx to open.

Squid opens the path again at each rotation, so it lives only if somebody may make the file. Two more trials of that case:

| Tried | Result |
| --- | --- |
| `on-error=die` | Squid exits, with a clear message. |
| A folder that Squid may write to, and no keeper | Squid serves. It was not adopted, since Squid's user could then plant that link. |

**Test.** `main.TestAKeeperCanExitOnceItsSpoolIsGone` and `spool.TestAKeeperMakesADeletedSpoolAgainAtOnce`. Under systemd on Debian 13, Squid outlived a rotation straight after `rm`, and one 0.5 s after it.

**Cost, and what is left.** A rotation by hand before the file is back still kills Squid, and so does any beside a keeper that has neither root's rights nor the package's unit, as in that case's script. A second link for Squid to write to was not built: once the two names parted, Squid would write to a file that nobody reads. `deploy.TestSquidOutlivesARotationJustAfterItsSpoolIsDeleted` is expected to fail.

**Mended since** by [a folder of Squid's own](../../decisions/shipper/2641-squids-spool-has-its-own-folder.md). `deploy.TestSquidOutlivesARotationJustAfterItsSpoolIsDeleted` passes with no keeper, and `spool.TestNoLinkInSquidsFolderIsFollowed` covers the link that was feared. A rotation still kills a Squid to which the folder or the file has been closed.
