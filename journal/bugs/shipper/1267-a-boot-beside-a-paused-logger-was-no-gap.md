# Bug 1267: a boot beside a paused logger was no gap

**How it showed.** By reading: if Varnish's logger is paused or failing at a shutdown, what it had yet to copy is lost, and its note is that of a running one. No machine was booted to show it.

**Found by** a model testing logs.

**Cause.** The keeper noted only a logger that had ended. The next one took the boot for a power cut, which may take the last second.

**Fix.** The keeper also notes one that is over 10 s behind at two looks. Its next append takes that back.

**Test.** `spool.TestALoggerThatLagsIsAbsentUntilItAppends`.

**Cost, and what is left.** A pause in the last 20 to 30 s before a boot still passes for a power cut.
