# Bug 2241: a cache was cut off from its spool with no gap

**How it showed.** Squid got `ProtectSystem=strict` or another user, or Varnish got an `-n`. After its restart the answer was an exact 5 for 305 (`cache-leaves-spool`).

**Found by** a model testing the connectors.

**Cause.** Only the set-up checked that the cache reaches the spool. nginx does not start without it, but the other two do.

**Fix.** Each look of the keeper records a loss while a listening Squid with the spool's settings cannot write to it, by its user or its mounts. So it does while `varnish.service` runs and no Varnish has the logger's folder. To see a cache's open files would be more direct, but takes `CAP_SYS_PTRACE`, and a lease shows nothing while the shipper has the spool open.

**Test.** `deploy.TestASquidThatCannotOpenItsSpoolIsAGap`, `setup.TestAServiceThatLeavesItsLoggersFolderIsCutOff` and `setup.TestTheNearestMountSaysWhetherASpoolIsReadOnly`.

**Cost, and what is left.** One more listing of processes every 10 s. The keeper does not see a refusal by AppArmor or SELinux, or a run that begins and ends between two looks. If the spool's mode shuts out a Squid that has it open already, the gap begins early.
