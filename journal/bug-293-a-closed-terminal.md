# Bug 293: closing a terminal put an old roster file back

**How it showed.** A coordinator was started from a terminal, as in the README, and a branch was added over HTTP. When the terminal closed, that branch left the roster, and so the exact answers.

**Found by** the tester of the operator's tools, as a lead from reading. The test then showed it on a real process.

**Cause.** SIGHUP applies the roster file, and a closing terminal sends SIGHUP too.

**Fix.** A coordinator that has a terminal waits a second after the signal. It ignores a signal that comes with the loss of its terminal, or in the next five seconds, and says so.

**Test.** `TestClosingItsTerminalDoesNotApplyACoordinatorsRosterFile` in `cmd/treetop`.

**Cost.** Under a terminal, a reload takes a second longer. Under systemd nothing changes.
