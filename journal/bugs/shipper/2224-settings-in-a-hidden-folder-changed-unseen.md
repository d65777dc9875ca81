# Bug 2224: Settings in a hidden folder changed unseen

**How it showed.** A site's file was linked from `/home`, or nginx's folders had mode 0750. The site gained its own log, and an exact answer had 5 requests for 305 (`site-in-hidden-folder`).

**Found by** a model testing the connectors.

**Cause.** The keeper took a file that it could not stat for unchanged, and a folder that it could not list for empty. Its own unit hid `/home`.

**Fix.** The keeper may read home folders, as far as their modes allow. A file or folder of settings that is still hidden from it is a gap. A set-up reads the settings again with the keeper's rights, and refuses if any file could change unseen, even one that only a secret file includes.

**Test.** `setup.TestSettingsInAHiddenFolderAreAGap`, `TestASetUpRefusesSettingsThatCouldChangeUnseen` and `deploy.TestTheKeeperMayReadSettingsInHomeFolders`.

**Cost.** A site with closed folders has a gap from the upgrade until the group `treetop-spool` may read them. `CAP_DAC_READ_SEARCH` would need nobody's help, but would let the keeper read every secret on the machine.
