# 2701: the plan of an import

**Problem.** An import has no outbox. It goes on, or mends a branch, by making the same batches again. Live files grow, which changed the last batch ([bug 2481](../../bugs/shipper/2481-a-lost-import-and-a-grown-live-file.md)), an earlier one (2120), or the import's name (2480).

**Where to keep the lengths.**

| Place | Why not, or why |
| --- | --- |
| The manifest | It is lost with the batches. |
| Beside the logs, or in the user's home | Another user or machine may run the command, and logs are moved. |
| The note | It is written with each batch, and a plan can have 4,096 files. |
| **A file beside the note** | Chosen. It is written once a run. |

**What becomes of the lines that files gain.** The first idea was to leave them all to the shipper. But the package's shipper reads a spool, and nobody would read them. A late line would not even be in the gap after the import. A second import for them had failed before (2480).
So they are one more run of the same plan, with the same producer and feed, unless a shipper has begun. A line belongs to the run in which it starts, so one that lacked only its newline counts once.

**A run that sent nothing must bind nothing.** Otherwise a first try with the wrong files would keep older ones out, and a refused run would be made after a loss. A run therefore names its first batch, and stands only if the branch has that or knows that it has lost it.

**A damaged file has no length,** and is read to its end. To plan its readable part would make the rest late once a whole copy took its place.

**An earlier release's import** has no plan, and its files may have grown. It gets one only after a run has given the same batches.

**A lost import that a shipper had gone on from** stops at its last acknowledged batch.

**Cost.** Each file is unpacked once more, to measure it. That is within the noise of a busy machine. In three runs each, 2 million lines took 7.5 to 9.3 s before and 6.8 to 8.0 s after; in gzip, 7.6 to 8.7 s and 8.2 to 8.4 s. A thousand lines take 0.3 s either way.
