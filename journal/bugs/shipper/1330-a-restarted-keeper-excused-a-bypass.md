# Bug 1330: a restarted keeper excused a bypass

**How it showed.** `static-bypass-forgotten`: a block that fetches nothing stopped logging to a spool that this release had not set up. After the keeper's restart, a window was exact without 300 requests.

**Found by** a model testing the mends of logs.

**Cause.** The keeper could not write the spool's folder, so each start made the list of 1307 anew.

**Fix.** The list then goes in an attribute of the spool ([1650](1650-settings-that-no-look-had-seen.md)), where the shipper finds it too.

**Test.** `setup.TestAKeeperThatCannotSaveItsListExcusesNoLaterBypass`.

**Cost, and what is left.** The list goes with a deleted spool, unless the same keeper lives to see the next one.
