# Bug 427: a reload that waited for the branches undid an edit

**How it showed.** A script restarted a coordinator and sent SIGHUP, while one branch was off. An edit 3 s later was confirmed. When the wait for that branch ended, the file replaced it.

**Found by** the tester of the fix of [bug 424](424-a-reload-just-after-a-start.md), which made it likelier. That tester also wrote this fix.

**Cause.** [Bug 298](298-a-reload-undid-a-later-edit.md) compared versions only over the first quarter of a second, and a reload can then wait for up to a minute.

**Fix.** A reload names the version that was in force when it began. If a later one is stored, it does only what a start would. That is decided in the same atomic step as the write.
An edit that is sent together with the signal, or made at another coordinator before this one has loaded any roster, can still count as the earlier of the two.

**Test.** `roster.TestAReloadCoversNoVersionThatCameAfterItWasAskedFor`.

**Cost.** Such a reload applies nothing, and says so. Send the signal again.
A tester saw that also when nobody had edited the roster, and the branches had only raised the version of an old disk during the wait.
