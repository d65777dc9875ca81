# Bug 1039: a branch below its limit was full during a move

**How it showed.** `full-during-a-move`: 404,000 keys under a limit of 480,000 put some under `(other)`.

**Found by** a model testing the store.

**Cause.** A key that had moved was counted in the tail, and in memory until its slot was freed.

**Fix.** `used` leaves out those that are leaving.

**Test.** `store.TestAKeyThatIsMovingCountsOnceAgainstTheLimit`.

**Cost, and what is left.** Just after a start it is not known which are leaving, so a full branch may take new keys for a moment.
