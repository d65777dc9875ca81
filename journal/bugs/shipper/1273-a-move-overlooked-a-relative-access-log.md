# Bug 1273: a move overlooked a relative `access_log`

**How it showed.** A server of a real nginx named the followed log by a relative path. `spool setup` moved, and the answer was exact with 20 requests of 520.

**Found by** a model testing the operator's tools, as a lead.

**Cause.** The move refuses a block that only the followed log counts, but it compared paths without nginx's prefix.

**Fix.** It finds the log as the search for buffers does (1254).

**Test.** `setup.TestAMoveRefusesEachBlockThatTheFollowedLogCounts`.

**Cost, and what is left.** A prefix is known if it is a usual one, is given with `-p`, or is above the running program.
