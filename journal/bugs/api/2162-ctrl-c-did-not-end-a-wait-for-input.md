# Bug 2162: Ctrl-C did not end a wait for input

**How it showed.** `treetop restore -` on a silent pipe outlived SIGINT.

**Found by** a model testing the clients.

**Cause.** The signal only ends a context, which no read looked at. `roster -` and the question of `accept-roster` read in the same way.

**Fix.** All three read through `input`, which ends with the context. A restore then removes its files, as after any error.

**Test.** `main.TestAnInterruptEndsAWaitForInput`.

**Cost, and what is left.** Standard input is copied once more. A restore from a named file still runs to its end.
