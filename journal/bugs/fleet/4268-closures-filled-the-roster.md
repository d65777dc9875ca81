# Bug 4268: closures that had ended filled the roster

**Found by** a model testing large sizes.

**How it showed.** At 10,000 shops the ninth holiday got 413 partway, and so did `reopen`.

**Cause.** Each branch kept 48 closures, for which 4 MiB has no room.

**Fix.** If a change does not fit, every branch forgets its oldest closure that has ended, until it does.

**Test.** `TestClosuresThatHaveEndedMakeRoomInAFullRoster`.

**Cost.** A shop is asked about a forgotten closure's time like any other.
