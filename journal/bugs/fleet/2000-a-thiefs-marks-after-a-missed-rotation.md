# Bug 2000: a coordinator that had missed a rotation took a thief's marks

**How it showed.** A branch had shown a coordinator that it had missed `rotate --stolen`. A forged identity then connected. With the newest `coordinator.pem`, the true branch was behind by the thief's batches.

**Found by** a model testing the later mends of headquarters.

**Cause.** Only a veto kept new marks out of the store, and a missed rotation is none.

**Fix.** No reply under an authority that is known to be replaced raises a mark. That holds after the new identity has come too, until the connection is ended.

**Tried first.** To refuse those branches also worked, but in a routine rotation it made honest ones look down, and `TestAWitnessFromAfterARotationShowsThatTheRosterIsOld` failed.

**Test.** `TestACoordinatorThatKnowsItMissedARotationTakesNoThiefsMarks`.

**Cost, and what is left.** One atomic load for each reply. As with a lost revocation, a thief that comes before any witness still raises the mark.
