# Bug 861: an older release would drop new records

**How it showed.** The fixes from 850 on added events and fields to format 8. The release before them would have passed over those, and so forgotten feeds and part of a loss.

**Found by** a model reading the fixes.

**Cause.** Events and the manifest are JSON, whose unknown fields are ignored.

**Fix.** Files are now of format 9, which that release refuses by name.

**Test.** `TestAFolderOfFormat8OpensAndIsThenOfALaterOne`.

**Cost, and what is left.** To go back needs a backup from before the upgrade.
