# Bug 1751: two stores of one fleet stayed in force

**How it showed.** One backup was restored twice, or a lone coordinator's disk went back to before its move to etcd. Both stores answered, and one was exact without a lost batch that the other had counted.

**Found by** a model testing the operator's tools.

**Cause.** Every copy of one state parted from it with the same stamp, and a move to etcd made none.

**Fix.** A move is stamped like any change. A parting's id has its time, so a later copy knows an earlier one's stamp, and outdates it. A second restore still needs no person.

**Test.** `TestALoneStoreFromBeforeAMoveToEtcdIsOutdated` and `fleetstate.TestACopysStampOutdatesOnlyItsUnchangedOriginalAndEarlierCopies`.

**Cost, and what is left.** A backup from before a move needs `accept-roster`. So does a second restore whose clock is behind the first one's, or over a year ahead. Two copies that start in the same millisecond do not stop each other.
