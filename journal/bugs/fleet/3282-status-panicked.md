# Bug 3282: `treetop status` panicked

**How it showed.** The command, typed at a fleet of three coordinators, ended with "index out of range". It did so for any fleet, unless the output was JSON or CSV.

**Cause.** Its table gave an alignment for the last column too, and no test printed it.

**Test.** `display.TestATableOfCoordinatorsHasEachRoleAndTheMirrorsAge`.
