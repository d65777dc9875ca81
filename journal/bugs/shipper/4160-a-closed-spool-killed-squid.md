# Bug 4160: A closed spool killed Squid

**Found by** a model following leads about the caches.

**How it showed.** After a `chown -R root` of the spool, Squid died at its next rotation.

**Cause.** Squid crashes if it cannot open a log again (946), and nothing put the owner back.

**Fix.** The keeper looks within 100 ms of a change of the file's owner or mode, and gives the file and its folder back. The packaged keeper may not, so it exits, and its unit runs one look as root.

**Test.** `spool.TestTheKeeperGivesSquidsSpoolBack`. `deploy.TestWhatKeepsSquidsRequestsOutOfItsSpoolIsAGap` closed the file by a `chmod`, which is now undone, so it gives the file to another user.

**Cost.** A rotation by hand can still fall in the 5 s of that restart. logrotate's unit mends the owner first.
