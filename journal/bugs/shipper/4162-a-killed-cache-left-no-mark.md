# Bug 4162: A killed nginx or Squid left no mark

**Found by** a model testing the intake.

**How it showed.** Twenty downloads that a kill cut off were missing from an exact, unmarked answer.

**Cause.** Neither cache logs such requests, and nothing remembered that they were under way.

**Fix.** Both now get a `cutoff` line, which leaves the counters partly counted, as Varnish's kill does. A gap would need a person after each kill.

A worker of nginx that has been busy for 100 ms keeps the time in a locked slot of `SPOOL.busy`, and any later worker reports a time with no lock. That needs no keeper, covers a kill of all nginx, and spares an idle worker. The first build closed that file with a log that a reload had freed, and crashed nginx; every test of a shop now fails on a worker's crash. The keeper lists Squid's open requests with each question, and writes the line if one has gone with no line. Looking only at the end of a run missed a Squid that started twice in one second, and would miss one of several workers.

**Test.** `deploy.TestAKillDuringADownloadLeavesTheCountersPartlyCounted`, which also checks that a plain stop leaves no mark.

**Cost.** A busy worker writes 8 bytes a second. Squid spends at most a fiftieth of its time on the list, unless one takes over 100 ms. Requests of the last 100 ms at nginx, and since the last list at Squid, still go unnoticed. A Squid 5 with several workers is not asked, since it leaks.
