# Bug 1037: lookups were not counted, and dropped a named counter

**How it showed.** `refusals-raise-no-alert`: 132 of 160 histories were refused, and the alert saw none. `item-by-errors-exit-2`: `--by errors_5xx` was called no counter while its one branch was down.

**Found by** a model testing the clients.

**Cause.** Only rankings counted their outcomes. The command line did not send the name, so the coordinator left the counter out as unused.

**Fix.** Each lookup or history counts once, as does a question that is refused during a start. `also` names the counter.

**Test.** `e2e.TestALookupHasTheCounterThatItNamesAndIsCounted`.
