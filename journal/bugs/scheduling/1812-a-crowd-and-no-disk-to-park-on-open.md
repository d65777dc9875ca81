# Bug 1812: with no disk to park on, a crowd costs a reader its answer (open)

**How it showed.** Among 100 new askers who do not read their large answers, some who do get none if no file can be made. We saw it only in a unit test.

**Found by** a model reading the tests of bug 51.

**Cause.** Only a turn of 2 s shows whether a new asker reads, and a minute has 30. Parking spares those turns, but needs a disk that has room and takes a reply within half a second.

**Fix.** None. [Bug 51](051-long-questions-and-unread-answers.md) has the orders and lengths of turns that failed. Wording a reply piece by piece, as it is read, was not tried.

**Test.** `TestNewAskersAreAnsweredAmongAHundredWithNoDisk`, which is marked.
