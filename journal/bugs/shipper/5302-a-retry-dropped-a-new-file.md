# Bug 5302: a retry after a rotation dropped the new file's lines

**Found by** a model testing the fix of [bug 5300](5300-new-lines-were-passed-over-as-old.md).

**How it showed.** Two copies of a request shared a commit just after a rotation. All later lines got 200 and were passed over, until the new file was as large as the old one.

**Cause.** The second copy was known but in no run yet, so it was taken for the old file's. Each next request touched it, and kept the guess open.

**Fix.** A remembered line adds to a proof, but no longer suggests its neighbours' file. A guess from offsets and times alone is not made for lines that continue a file, even within one commit, or that have a sample which never came.

**Test.** `TestARetryCostsNoNewLines`, a model of retries and commits after a rotation.

**Cost.** Not timed. The new checks run only for repeats, and when a run is suggested.
