# Bug 890: a hole between an import and a spool

**How it showed.** `import-then-spool-hole`: after the manual's steps, answers were exact without the requests of the live log.

**Found by** a model testing logs.

**Cause.** The import moved the branch's start back, and nothing marked the time from its last line to the spool's first.

**Fix.** The position records when a spool, or a log read from its end, began. The time since the import is sent as one gap.

**Test.** `ship.TestTheTimeBetweenAnImportAndASpoolIsOneGap`.

**Cost, and what is left.** Such a branch needs one `accept-loss`, even if its cache was idle then.

We weighed letting an import vouch up to its own end if the live log beside it is empty. That removes the gap only if the spool has requests which the live log lacks, and that shows that the cache does not write there. So the empty file proves nothing just where it would matter.
