# Bug 293: closing a terminal put an old roster file back

**How it showed.** A coordinator was started from a terminal, as in the README, and a branch was added over HTTP. When the terminal closed, that branch left the roster, and so the exact answers.

**Found by** the tester of the operator's tools, as a lead from reading. The test then showed it on a real process.

**Cause.** SIGHUP applies the roster file, and a closing terminal sends SIGHUP too.

**Fix.** In a coordinator that was started in a terminal, SIGHUP applies the file only if a start would, which [undoes no change](../../../docs/internals/fleet-state.md#the-roster). Any coordinator ignores a SIGHUP that comes together with SIGTERM.

**What failed.** The first fix ignored a signal that came with the loss of the terminal. A tester got past that with `sudo`, which passes the signal on and keeps a terminal of its own open.

**Test.** `TestClosingItsTerminalDoesNotApplyACoordinatorsRosterFile` in `cmd/treetop`.

**Cost.** In a terminal, SIGHUP cannot force a file into place; `treetop roster FILE` does. Every reload begins a quarter of a second later.
