# Bug 1657: a move overlooked a path with a variable

**How it showed.** `move-drops-variable-log`: a block reached the followed log as `$site.log`. After the move, the answer was an exact 20 for 520 requests.

**Found by** a model testing the operator's tools.

**Cause.** The move compared the path's text.

**Fix.** It also refuses if any value of the variables would give the log's path.

**Test.** `setup.TestAMoveRefusesEachBlockThatTheFollowedLogCounts`.

**Cost, and what is left.** A block that logs to `$host.log` in that folder must name the spool too before a move.
