# Bug 2463: a branch that was left out was said to count

**How it showed.** A ranking by rise left out a branch with a gap in the earlier window. Its verdict said that such a branch "counts with what it has".

**Found by** a model testing the core.

**Cause.** The sentences on gaps and losses did not look at `silent`.

**Fix.** Silent branches get a sentence of their own, which keeps the detail. The console has the same.

**Test.** `display.TestABranchThatIsLeftOutIsNotSaidToCount`. `console.TestTheConsoleSaysWhatTheCommandLineSays` holds the console to it.

**Cost.** None.
