# Bug 424: a reload just after a start applied nothing

**How it showed.** A script restarted a coordinator and sent SIGHUP at once. In 11 tries of 12 the file was not applied, and the log said so.

**Found by** the tester of the fix of [bug 298](298-a-reload-undid-a-later-edit.md), which caused it.

**Cause.** The roster's version rose from 0 as the start loaded it, and that passed for an edit after the signal.

**Fix.** A signal that comes before any version is loaded applies the file.

**Test.** `TestAReloadIsForcedOnlyIfNothingFollowsItsSignal` in `cmd/treetop`.

**Cost.** None.
