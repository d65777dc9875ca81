# A benchmark did not wait for a host that was starting again

**How it showed.** It was found by reading. If a host that had lost power was still starting its branches when the last phase ended, the run never learned whether they had lost a batch, and counted them only as unconfirmed. `TestTheHubFindsALostBatch` would fail if that start took most of its phase.

**Cause.** The end of a run waited for one more batch only from hosts that were ready.

**Fix.** It also waits for a host that has started again and is not yet ready, within the same 15 s.

**Test.** `bench.TestTheEndOfARunWaitsForAHostThatIsStartingAgain`.

**Cost.** Such a run ends up to 15 s later.
