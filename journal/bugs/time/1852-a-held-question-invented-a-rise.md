# Bug 1852: a held question invented a rise

**How it showed.** A starting coordinator held a question by rise while a step ended. A steady key then led an exact answer, with 11 s of traffic less 5 s.

**Found by** a model testing the core.

**Cause.** An open window runs to its snapshots, but the earlier one ended by the time of asking.

**Fix.** `keepPace` moves that end on once the question is let through.

**Test.** `e2e.TestAHeldRiseIsOfWindowsOfOneLength`.

**What is left.** A step can still end between then and a branch's snapshot: bug 1858.
