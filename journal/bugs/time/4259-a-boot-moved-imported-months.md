# Bug 4259: a boot moved imported months out of their windows

**Found by** a model testing a branch's store.

**How it showed.** A virtual machine lost power after an import, before its clock was next confirmed. Every imported month and day was refused for good.

**Cause.** A place is kept as so many seconds before its batch's arrival. The boot moved the arrival, since a pause may have hidden any time, and so moved a place of last October by the time that the machine was off.

**Fix.** A place is fixed if its lines are from before that doubt can have begun: before the last agreement, or before a boot whose time is not yet known. A fixed place stays when a pause, a boot or a first correction moves its arrival. If an agreement is found wrong, it moves as before. This holds for a shipper's backlog too.

**Not chosen.** Deciding at each change, by comparing the place with the boot's time, needs no flag. But a doubtful place that one boot has moved to just before itself then passes for an old one, and the correction of that boot's clock leaves it wrong.

**Test.** `TestOldLinesKeepTheirDaysThroughBootsAndPauses`.

**Cost.** A flag in each place, in format 11. Places from before the upgrade are not fixed.

**A model testing the fix** imported logs on a clock that had been five hours fast in its earlier boot too. The fixed places stayed in the future, and a later hour was exact with their lines. Now a correction that leaves a fixed place after its arrival unfixes them all (`TestOldLinesOfAClockThatWasAlwaysFastFillNoLaterHour`). A first try took any such place for evidence, and lost the days of a clock with no battery.
