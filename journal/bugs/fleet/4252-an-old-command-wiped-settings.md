# Bug 4252: a command of an earlier release cleared the settings that it did not know

**Found by** a model testing upgrades.

**How it showed.** 0.2.0's `treetop settings drop-param=token` cleared `zone`, `min-coverage` and `personal`, so every branch deleted its counts by client.

**Cause.** `PUT /v1/settings` took a field that was absent for one that was cleared.

**Fix.** An absent setting stays as it is, and the Go client names every one. An earlier program clears a setting by leaving it out. If that leaves nothing to change, it gets 400 with the remedy, so that `personal=` never seems to have worked.

**Test.** `TestASettingThatAChangeLeavesOutStays`.

**Cost.** Programs built on 0.3.0 cannot clear a setting. One that clears a setting and changes another in one request gets only the change, and prints both.
