# Windows and time

| | Subject | Superseded |
| --- | --- | --- |
| [13](013-windows.md) | Windows: baselines, clocks and forgetting. | its rules and files, by [14](014-time.md), [15](015-retention.md) and [101](../store/101-what-a-step-writes.md) |
| [14](014-time.md) | Time from uptime and two agreeing clocks, with no guess at what a step meant. | |
| [15](015-retention.md) | A retention that works at night, when full, and after a loss. | |
| [100](100-a-full-disk-a-second-pause-and-two-clocks.md) | A full disk, a second pause and two clocks: three faults that whole lives had missed. | |
| [3550](3550-months-and-the-fleets-zone.md) | Months, and the fleet's zone | |
