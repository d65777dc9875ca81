# Bug 4012: `rounds` counted only the last asking

**Found by** a model comparing the journal with the promises.

**How it showed.** A question that was repeated, after an accepted loss or a poor forwarded reply, could take six rounds and say three.

**Cause.** Each asking made a new answer.

**Fix.** `rounds` adds up all askings that gave an answer, and `earlier_rounds` says how many went on those that could not be given. The rounds at a coordinator that died are not known. The checks hold each asking to three rounds, as before.

**Test.** `TestRoundsCountEveryAskingOfAQuestion`.

**Cost.** One field, absent from most answers.
