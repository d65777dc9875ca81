# Bug 1611: a packaged shipper keeps settings that nginx has left

**How it showed.** nginx left Debian's settings, which had a bypass, for a sound file. The spool's gap went on (`left-debians-settings-are-a-gap`).

**Found by** a model testing the mends of bypasses.

**Cause.** [Bug 1610](1610-four-holes-in-the-mends-of-moves.md) mended the keeper's part. The shipper's unit hides other users' processes, so it cannot tell which file is in use. Nor could the keeper while nginx was down.

**Fix.** Settings that the keeper has taken from the spool's note stay out until a process runs from them. The keeper notes the time of each such look. The shipper believes it for 30 s after that, or after its own start. To believe it for good would hide a return to the bypass while the keeper is down, and `ProtectProc=default` would widen the shipper's sandbox.

**Test.** `setup.TestAShipperThatSeesNoProcessDropsSettingsThatWereLeft` and `TestAShipperJudgesLeftSettingsOnceItsKeeperIsSilent`.

**Cost.** At such a shop the keeper writes one attribute every 10 s. If it is silent for over 30 s, the left bypass is a gap, since nobody can tell that it is not in use.
