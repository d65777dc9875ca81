# Bug 54: etcd refused revocation number 8,787

**How it showed.** Every further revocation failed, so a thief could not be barred.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** All revocations shared one record, and etcd takes 1.5 MiB in one write.

**Fix.** Once they might take 1 MiB, revocations are spread over 64 records by their serial numbers. Until then they stay in the one record, so that coordinators of earlier builds see them during an upgrade.

**Test.** `roster/size_test.go`, `roster.TestRevocationsThatOutgrowOneRecordAreAllInTheCopy`.

**Cost.** The limit is 64 times as high. Earlier builds do not read the new records.

**Tests that are gone.** Commit `88096316` took out `TestRevocationsThatOutgrowOneRecordAreAllInTheCopy`.
