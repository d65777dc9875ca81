# Bug 1369: a save through a slow etcd was late beside a busy coordinator

**How it showed.** With 0.8 s for each call to a modelled store, and another coordinator saving ten times a second, a save took 7.2 s. At 1 s a call, questions were `unverified`.

**Found by** a model listing the known bugs.

**Cause.** A save took nine calls: it lost two races, read twice after each, and then took and gave back a ticket. It also waited for background saves that could not win. A ticket was heeded for 3 s, however slow its holder.

**Fix.** Once a write of 250 ms or more has lost a race, the coordinator is *outpaced* until a read finds no new marks. It then takes a ticket first, reads in one call, and tries no save that nobody awaits.
The write of the marks deletes the ticket, so a save takes three or four calls. A ticket may ask for up to 6 s.

**Not chosen.** Only taking the ticket after one loss passed the first test, but left a question behind the background saves.
A record of marks for each coordinator would need no turns, but those of `4b159d91` would not read it during an upgrade.

**Test.** `roster.TestACoordinatorWithASlowEtcdSavesInTimeBesideABusyOne` and `TestNeitherASlowCoordinatorNorABusyOneIsUnverified`.

**Cost, and what is left.** A write reads the clock twice more. The nearer coordinator waits for two of the slow one's calls whenever that one answers.
Of 20 modelled minutes at 0.8 s a call, 3 had an `unverified` answer before, and from 1 s all had. Now none has, up to 1.4 s. At 1.6 s some do, and at 1.9 s all, since a question can wait for seven calls and gives the store 10 s.
