# Damage, or a power cut

The reader skipped all zeros and pieces of lines, since a power cut leaves those. [384](../../checks/384-breaking-the-shipper.md) called a disk that zeroes unread lines unnoticeable, with a twin.
But the two were twins only because nothing recorded how far the spool was synced. Twelve new cases failed with lines lost and no break: zeros, `0xFF` bytes, and a file cut short beyond the reader. The last had not been known.

| Option | For | Against |
| --- | --- | --- |
| All zeros are a gap | no state | A power cut would be one. |
| Zeros are a gap unless the machine has booted since | one field | A shop that is switched off each night is excused each night. |
| A running checksum in the header | sees flipped bits too | The reader learns of damage only at a backlog's end, after exact answers without those lines. To check first, it must read the backlog twice, at 30 to 50 GB a day. |
| A checksum for each look, in a second file | sees every change, in time | Another file to make, free and keep in step through power cuts and a full disk, in a folder that only root writes. |
| **The keeper notes how far lines are synced, and one stretch around the torn ones** | three numbers; the gap is committed before the lines after it | It sees only damage to the lines' framing. |

Only the last was built. Its invariant is that the reader skips no byte of a line that was whole and synced. The fourth is the way to close the rest.

The format stays 1. An older build ignores the two fields, or drops both when it saves, and the keeper then reads the lines again.
A look at ten seconds of lines (4 MB) takes 10 to 13 ms, with its syncs (`BenchmarkKeep`, three runs on a busy machine). An idle spool is not written.

## Checks

- Power cuts, looks and reads in random order are no break, and zeros after them always are one, on 20 seeds.
- The three real caches went through 75 s of faults each, with 37 power cuts in all, and stayed exact (seed 2434255536387120880).
- A spool and outbox of `410c2c12`, with torn lines read and unread, stayed exact under this build, and under the old shipper beside the new keeper. A block of zeros then gave 551 of 600, incomplete.

## What remains

`TestKeepCannotTellSomeDamageFromItsTwin` has three twins. Only the first is beyond any design, since a record of a sync must follow the sync. The others are twins because of what we chose to store.

| Damage | Passes for |
| --- | --- |
| To lines that the keeper has not seen: 10 s of them, or all since it stopped | a power cut |
| Between two power cuts' remains, if the first's were not freed before the second | a third |
| Changed bytes, other than zeros, inside a line or from inside one to inside another | another request, or a line that the parser drops as torn |

**Tests that are gone.** Commit `cd33233a` took out `TestKeepCannotTellSomeDamageFromItsTwin`.
