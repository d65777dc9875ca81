# Bug 1660: settings that nobody had loaded were a lasting gap

**How it showed.** Answers stayed incomplete, with every request counted.

**Found by** a model testing the mends of logs.

| Case | Cause | Fix |
| --- | --- | --- |
| `unloaded-edit-is-a-lasting-gap`: a file is rewritten in place, within 10 s of a sound reload. | Since 1652 the keeper saw the empty file, and suspected every load since its last full look. | A load from before its last clean reading is sound. |
| `left-settings-are-a-gap-for-good`: nginx leaves a file with a bypass for another. | Since 1650 the first was remembered for as long as it named the spool. | It is dropped once nothing runs from it, and a running cache's settings name the spool. |

**Test.** `setup.TestSettingsThatNoWorkerLoadedAreNoLastingBypass`.

**Cost, and what is left.** Squid's sockets are listed at each reading, which was not measured.
