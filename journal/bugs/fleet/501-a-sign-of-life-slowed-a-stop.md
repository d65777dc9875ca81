# Bug 501: a sign of life cost a stop one more write

**How it showed.** A coordinator whose syncs took 2.9 s was stopped, and the roster was edited at another just then. The stop took 17.5 s and left its seat in force, so later edits got 503. `036f43a` stopped in 11.7 s and ended the seat.

**Found by** the tester of the fix of [bug 418](418-a-hung-disk-passes-for-death.md), with real processes, in 3 of 3 runs. That fix caused it.

**Cause.** A stop saves the seats to its folder in the middle of its change to etcd. The process now shows life meanwhile, which changes the record in etcd. So the change ran again, and saved the new `alive` too.

**Fix.** The stop saves no `alive`, which only etcd needs, so the repeat writes nothing to the folder (`keepSeat` in `roster/seat.go`). The case again stops in 11.7 s and ends the seat.

**Test.** `roster.TestASignOfLifeCostsAStopNoWrite`.

**Cost.** None.

**Tests that are gone.** Commit `88096316` took out `TestASignOfLifeCostsAStopNoWrite`.
