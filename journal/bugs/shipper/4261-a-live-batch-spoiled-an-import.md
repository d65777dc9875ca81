# Bug 4261: one live batch spoiled the rest of an import

**Found by** a model following leads, and one testing the connectors.

**How it showed.** Another producer sent a batch during an import. The remaining months were empty and incomplete for good, and the import exited with 0. After Ctrl-C and such a batch, the second run retired its own feed, so days that it had never reached were exact and empty.

**Cause.** A branch places no line before its last batch. It held back shippers during an import, but no other producer. The import retired its feed after any refusal, finished or not.

**Fix.** Until an import has ended, reached the present or been retired, other producers get 503 with the remedy. So running it again mends an import after a kill or a boot too. A refused run retires only a feed that it has made itself.

**Not chosen.** Failing the import would tell the truth, but nothing could then mend its months.

**Test.** `TestOtherProducersWaitForAnUnfinishedImport`.

**Cost.** A producer waits for the import, and for an abandoned one until `treetop retire-feed`.
