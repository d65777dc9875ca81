# Bug 328: an upgrade can apply a roster edit that was taken back (open)

**How it shows.** Under `368bc46` a coordinator reads its file, A. The file is edited to B. B is stored over HTTP or by another coordinator, and later A is stored again. The upgrade's start applies B, which undoes that last change.
A later build's folder does the same if `accept-roster` has emptied the history since.

**Found by** reasoning about the fix of [bug 325](bug-325-an-old-file-passed-for-new.md), of which it is the remainder.

**Cause.** Such a folder holds only the hash of A, and the roster A at version 3. A fleet whose file was Z, Y and A, and is edited to B for the upgrade, has the same folder and the same file.

**Why it is open.** No rule can tell the two apart, and the second must apply its file. Refusing in both would end this bug, but an edit that is made together with the upgrade would then be ignored until SIGHUP.
It can happen only at a folder's first start under this build, which notes the version from then on.

**Test.** `roster.TestAnUpgradeDoesNotApplyAnEditThatWasTakenBack`, which is marked.
