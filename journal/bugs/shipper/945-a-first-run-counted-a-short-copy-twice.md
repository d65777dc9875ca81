# Bug 945: a first run counted a short copy twice

**How it showed.** A copy of a log's first two seconds counted twice, exact (`first-run-copy-doubled-a`).

**Found by** a model trying logs as people really have them.

**Cause.** A file passed for a copy only if it spanned over two seconds, since a busy cache can write one line twice.

**Fix.** At a first run, a file that spans two seconds is a copy too, if the other has its first line and its last bytes at the same offsets.

**Test.** `ship.TestAFirstRunKnowsACopyOfTwoSeconds`.

**Cost, and what is left.** A copy within one second still passes for traffic.
