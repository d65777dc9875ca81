# 341. One rule for following another's log

## The problem

The shipper inferred what a rotator had done from names, numbers, times and contents, in eleven files. Nine known wrong answers were left, and even an admitted loss gave `exact`. Each came from a guess that could hide a loss.

## The decision

Proof and guessing are now apart. The log is continuous while the shipper holds every file that has had the live name, until its writer has closed it, and each still has the last bytes read. Anything else is a gap. Guesses only choose what else to count once the gap is reported.

| Option | Verdict |
| --- | --- |
| Never open an unseen rotated name | A first run would miss old files, and an outage would lose lines that are on the disk. |
| Take one renaming during an outage for continuous | Two rotations and a deleted file leave the same bytes. |
| Count what a search finds, beside a gap | Chosen. |

The price is a gap for each `copytruncate`, and for each rotation that a stopped shipper misses. A spool has neither.

## Wrong guesses

- **An empty log that has grown is always a gap.** A busy cache's log is empty for milliseconds after each rotation, and a kill then gave a gap. Its first line now proves as much as a running shipper could have seen, if it is of the second of the last look. Reserving a block beyond the file's end would witness every truncation, but writes to another's file, and was not built.
- **Rotated names can be ignored while the log is continuous.** A logger can turn to one of them. Debian's cronolog did so in a test, and never moved its link. They are now checked every ten seconds for lines later than any counted, which count beside a gap.
- **A file is known by its first line.** Under real logrotate with `shred`, 5 of 100 schedules counted lines twice: a half-shredded file starts with noise. A found file that starts so is now left, with a gap.
- **A file that has been read to its end can wait for the next pass.** A shipper that was paused over a renaming then sent the new file's lines a second before 540 of the old one's. Each reading now starts at the oldest file.
- **Equal first lines mean a copy.** A busy cache repeats a line within a second. Only a file that spans more than that is distinctive.

## What was tried

100 schedules of real logrotate run beside the shipper, and 200 seeds mix kills, lost replies, restores and rotations. With only renamings every line must count with no gap. Otherwise none may count twice, or be lost without a gap. Five pairs of twin histories show what no reader can notice.
