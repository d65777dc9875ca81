# Bug 4202: a day that was fetched during an import stayed incomplete

**Found by** `treetop lab check --runs months`, in 2 of about 25 runs (seeds 23 and 34), on the day that stored totals got their revisions.

**How it showed.** A report's chart lacked one shop on two days, for good. The shop was up, its month was exact, and the stored counts were whole. A month could have been caught too, and would then have been incomplete while the shop was off.

**Cause.** An entry that is read while a branch awaits lines must be marked as unfinished, so that it is fetched again. That went by the answer's detail being equal to a text. But an answer appends what the shippers have said, and an import says that it is importing. The entry so had a plain gap, which is final. The import's next batch revised the periods after it, and its end revised nothing.

**Fix.** The detail need only start with that text.

**Test.** `TestAMonthThatWasFetchedDuringAnImportIsFetchedAgain`. **Cost.** None.
