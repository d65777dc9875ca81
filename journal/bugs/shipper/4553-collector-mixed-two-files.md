# Bug 4553: the Collector's example mixed two days at its first start

**Found by** a model testing the fix of bug 4350.

**How it showed.** Totals were exact, but the windows of yesterday's lines stayed incomplete.

**Cause.** The Collector read `access.log.1` and `access.log` at once, so the older lines came late.

**Fix.** The example reads one file at a time, the rotated one first.

**Test.** The real Collector 0.165.0, which CI does not build: two files of 10,000 lines, and a run of rotations, kills and stops with 4,219. All were exact.

**Cost.** The Collector opens each file anew at each poll.

**An upgrade step.** A Collector that changes from the earlier example has forgotten `access.log.1`, and sends it again. With two days of 250,000 lines that was beyond the remembered sums, and a gap. So compress that file first. [Bug 5100](5100-a-file-read-again-was-a-gap.md) mended this for files that came to this release.
