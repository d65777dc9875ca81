# Bug 365: any `accept-roster` voided the stamps from before a theft

**How it showed.** After a theft, an administrator wrote off a stamp of the new authority. A branch that had been off then came with a true, later stamp from before the theft, and was ignored.

**Found by** the tester of the fixes to the fleet's state, by reading.

**Cause.** The fix of [bug 326](326-stamps-after-a-theft.md) voided the stolen authorities at every write-off.

**Fix.** It does so only if a stamp under one of them is among those written off.

**What is meant to stay.** That write-off also covers true stamps under those authorities that arrive later, whatever their version. The thief has the key, so a true stamp and a forged one can be the same bytes,
and a true witness may be a refused branch, which proves nothing of itself. To heed them is to let the thief stop the answers for ever. So that command is the administrator's word on all changes from before the theft, and the guide says so.

**Test.** `roster.TestARecoveryThatNoStolenStampCalledForVoidsNone`.

**Cost.** A thief's one chance to stop the answers outlasts an unrelated write-off.
