# Bug 4274: the doctor failed a healthy shipper that receives lines

**Found by** a model testing guards.

**How it showed.** It said "there is no file", and exited with 1.

**Cause.** It checked an empty path as the log.

**Fix.** A shipper with no log has only its disk and its branch checked.

**Test.** `TestTheDoctorLooksForNoLogAtAShipperThatReceivesLines`.

**Cost.** None.
