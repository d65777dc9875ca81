# Bug 1553: a log and its tail were both imported

**How it showed.** They gave an exact 3,000 requests for 2,000.

**Found by** a model testing logs with real caches.

**Cause.** Only the starts of files were compared.

**Fix.** Each file is searched for the opening lines of the others, from their second on. A model testing the first mend showed that `tail -c` cuts the first, and that a log can start later than its tail. Equal lines within one second show nothing, as a rotation leaves those.

**Test.** `TestFilesThatShareLinesAreRefused`.

**Cost, and what is left.** An import reads every file once more, without parsing it. An overlap within one second, of under 64 different lines, passes. A log with nothing but health checks that another log has too is refused, since an extract of that log has the same bytes.
