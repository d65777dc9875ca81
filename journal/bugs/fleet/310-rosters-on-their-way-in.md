# Bug 310: rosters on their way in could take a coordinator past its memory

**How it showed.** A hundred connections each sent all but the last byte of a roster of 4 MB. The coordinator held 550 MiB, and `--memory` was 256 MiB. It takes the right `admin`.

**Found by** checking the claim in [bug 215](../security/215-connections-with-a-token.md) that a handler bounds its body.

**Cause.** The handler bounded each body, and nothing bounded their number.

**Fix.** Two rosters of over 32 KB, or of unknown length, are taken at a time, and the others wait unread. `/debug/marks`, whose reply grows with the fleet, has the same limit.

**Test.** `TestRostersThatNeverEndStayWithinTheLeastMemory`.

**Cost.** Two administrators that stall in the middle of a large roster hold up a third for up to two minutes.
