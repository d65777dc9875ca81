# Bug 4058: stored totals were read under other counters' names

**Found by** a model testing operators' tasks.

**How it showed.** With a counter added second and not last, a `stored` report gave the saved bytes as expired requests.

**Cause.** Entries had positions and no names.

**Fix.** Each entry names its counters. One that it lacks is partly counted.

**Test.** `TestValuesAreReadByTheNamesOfTheirCounters`.

**Cost.** A byte for each entry, before compression.
