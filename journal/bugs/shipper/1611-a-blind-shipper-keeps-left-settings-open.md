# Bug 1611: a packaged shipper keeps settings that nginx has left (open)

**How it shows.** nginx leaves Debian's settings, which have a bypass, for a sound file. The spool's gap goes on (`left-debians-settings-are-a-gap`).

**Found by** a model testing the mends of bypasses.

**Cause.** [Bug 1610](1610-four-holes-in-the-mends-of-moves.md) mended the keeper's part. By reading, the shipper's unit hides other users' processes, so it cannot tell which file is in use.

**Why it is open.** To believe the keeper's note could hide a bypass while the keeper is down. `ProtectProc=default` would widen the shipper's sandbox. Neither was tried.

**Test.** `setup.TestAShipperThatSeesNoProcessDropsSettingsThatWereLeft`, marked as expected to fail.
