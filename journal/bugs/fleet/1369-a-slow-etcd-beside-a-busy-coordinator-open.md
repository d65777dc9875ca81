# Bug 1369: a save through a slow etcd is late beside a busy coordinator (open)

**How it showed.** With 0.8 s for each call to a modelled store, and another coordinator saving ten times a second, a save took 7.2 s. A question gives it 5 s, and is then `unverified`.

**Found by** a model listing the known bugs.

**Cause.** It must lose two races before it takes a ticket, and the ticket takes two more writes.

**Why it is open.** A ticket for every save would make the nearer coordinator wait seconds for each. No fix was tried.

**Test.** `roster.TestACoordinatorWithASlowEtcdSavesInTimeBesideABusyOne`, marked as expected to fail.
