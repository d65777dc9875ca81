# Bug 856: settings were damaged or lost unseen

**How it showed.** A flipped bit in `fleet-settings` put tokens into keys for good (`damaged-settings-stick`). A restored branch no longer knew the only running coordinator (`restore-forgets-coordinators`).

**Found by** models testing restores and damaged files.

**Cause.** The file had no checksum, was in no backup, and was not replaced by settings of the same version.

**Fix.** The settings are a text of the store, as in 855. A coordinator's replace those of the same version. An earlier release's file holds only until then.

**Test.** `TestSettingsOutliveTheirFolder` and `TestDamagedSettingsAreNotBelieved`. The end-to-end test of a branch with no settings now empties its folder, since deleting the copy no longer forgets them.

**Cost, and what is left.** As in 855. To forget settings, a branch must lose both its folder and its note.
