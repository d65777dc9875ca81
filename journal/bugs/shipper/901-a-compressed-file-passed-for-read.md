# Bug 901: a compressed file passed for read

**How it showed.** `cut-gzip-gap-misdated` and `gzip-log-claims-caught-up` gave exact windows without their lines. `first-run-memory` peaked at 408 MB.

**Found by** a model testing logs.

**Cause.** A pass that waited for a file, or put it off, counted as whole. Each finished file kept its buffer until the pass ended.

**Fix.** `follower.reached` gives the time that the slowest file has shown, and only that is reported. A closed file drops its buffer at its end.

**Test.** `ship.TestAFileThatIsCutShortHoldsBackCatchingUp`, `TestAPassThatIsPutOffShowsNoNewTime` and `TestAFinishedFileKeepsNoText`.

**Cost, and what is left.** A live gzip log of gigabytes is `not_fed` between its passes.
