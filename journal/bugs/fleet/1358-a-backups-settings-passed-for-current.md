# Bug 1358: a backup's settings passed for those in force

**How it showed.** In `restored-settings-cut-keys`, a new machine got a backup, and its shipper read lines before the branch had connected. Keys were cut by the backup's `drop-param`, and kept their tokens.

**Found by** a model testing the operator's tools.

**Cause.** Any settings counted as heard ([892](../shipper/892-keys-kept-their-tokens.md)), and backups had since gained them.

**Fix.** They count as heard only in a folder that has the file `fleet-settings`, which no backup has.

**Test.** `TestABackupsSettingsDoNotPassForTheFleets`.

**Cost.** After a restore, a new shipper's lines with queries wait for a coordinator.
