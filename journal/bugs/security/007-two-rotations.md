# Bug 7: two rotations at once lost the authority's key

**How it showed.** Two `pki rotate` both succeeded, and left the `coordinator.pem` of one with the `authority.key` of the other.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** Nothing kept two commands from writing the folder at once.

**Fix.** `init` and `rotate` lock the folder. Issuing shares that lock, and refuses if the authority was rotated since it was opened.

**Test.** `TestTwoRotationsAtOnceLeaveTheKeyOfTheCoordinatorsAuthority` and `TestAnAuthorityThatWasRotatedMeanwhileIssuesNothing`.

**Cost.** The folder must be on a file system that has `flock`.
