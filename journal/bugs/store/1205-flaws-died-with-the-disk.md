# Bug 1205: a restore forgot gaps, late lines and write-offs

**How it showed.** A window that was incomplete for good became exact after a restore beside the note. The lost batch had told of a gap or of lines older than its log's last (`write-off-erases-older-lines`), or the lost disk had written off an earlier loss (`second-restore-forgets-write-off`).

**Found by** a model testing the core.

**Cause.** Those records were only in the folder. A loss was taken to reach no further back than its producer's last surviving line.

**Fix.** The note lists the times that its lineage knows to lack counts, and a folder of another lineage takes over those that it does not know (`store/flaws.go`).
A tip's `Losses` would have carried them in marks too. But it has four entries, each of which spoils every window from its start to the repair, so a few gaps would cost a restored branch its whole history.

**Test.** `store/flaws_test.go`.

**Cost, and what is left.** Each note takes 17 ns longer with no flaw, 0.5 µs with 8 and 18 µs with 256 (`BenchmarkFlaws`), and has up to 24 bytes for each of 64 periods in each of two lists. For marks, see [bug 1210](1210-a-mark-did-not-show-late-lines.md).
