# Bug 4253: a shop with older time zones lost its days and months

**Found by** a model testing guards.

**How it showed.** A shop whose tzdata was from before Asia/Almaty changed its offset was missing from every window over 48 hours, for good.

**Cause.** `time.LoadLocation` prefers the machine's zones to the built-in ones, and nodes exchange only a zone's name.

**Fix.** `window.LoadZone` reads only a copy of the database that is built in. Go has no call for its own copy, so the project keeps one, which `go generate` renews.

**Not chosen.** Sending each zone's offsets with the settings would also cover two releases with different rules. It does not fit their 1,024 bytes.

**Test.** `TestAMachinesOwnZonesMoveNoMidnight`.

**Cost.** 400 KB. A zone whose rules change needs a new release, and not a new tzdata.
