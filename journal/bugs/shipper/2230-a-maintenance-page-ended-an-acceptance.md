# Bug 2230: A maintenance page ended an acceptance

**How it showed.** An accepted server was swapped for one with `return 503`, and was a gap when it came back.

**Found by** a model testing the set-up of spools.

**Cause.** The stand-in wrote to the spool, so it passed for a mend (2223).

**Fix.** A block that only answers 503 mends nothing.

**Test.** `setup.TestOnlyAMendEndsAnAcceptance`.

**Cost.** A stand-in that answers otherwise still ends the acceptance.
