# Bug 1750: `accept-loss` waited ten minutes for a dead coordinator

**How it showed.** The first of two coordinators was killed during the command, which then printed nothing for 601 s.

**Found by** a model testing the operator's tools.

**Cause.** Since bug 1551 the client waits until an unanswered change has expired, and this command's patience is ten minutes.

**Fix.** A change expires within 50 s, whatever the patience. An acceptance that has begun by then may run on, since it goes only to the process that was connected at its start.

**Test.** `client.TestAPatientClientsChangeExpiresWithinAMinute`.

**Cost, and what is left.** The same fault now takes 51 s, where `4b159d91` took 1 s.
