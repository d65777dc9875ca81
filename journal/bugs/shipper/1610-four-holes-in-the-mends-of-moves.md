# Bug 1610: four holes in the mends of moves and bypasses

**Found by** a model testing those mends, on real processes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| nginx was restarted from a new file with a bypass, which was mended with no reload. The answer was an exact 5 for 55 (`new-settings-workers-pass-for-sound`). | Glances at the old file cleared the new workers. | A new file voids the earlier glances. | `setup.TestAGlanceAtOtherSettingsClearsNoWorker` |
| Debian's settings stayed a gap after nginx had left them (`left-debians-settings-are-a-gap`). | A worker names no file, so it passed for one with Debian's. | Only a master counts. The rest of the case was [bug 1611](1611-a-blind-shipper-keeps-left-settings.md). | `setup.TestAWorkerDoesNotPassForAnNginxWithDebiansSettings` |
| An overlap at a move counted twice, with a buffered log or a slow last request (`buffered-log-doubles-at-move`, `slow-last-line-doubles`). | The spool was skipped up to the time in the old log's last line. | It is skipped up to that log's last write. | `ship.TestAnOverlapCountsOnceThoughTheOldLogsLastLineIsNotItsLatest` |
