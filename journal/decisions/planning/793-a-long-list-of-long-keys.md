# 793. A long list of long keys

## The problem

`TestTPUTOnLongKeysCallsNoHealthyBranchUnreachable` failed twice in `make test`, with its one branch `late`. It asks for 10,000 keys of 2,006 bytes.

**The first guess was wrong:** that the branch's 4 s of CPU came too near the 5 s for which it may work and finish nothing. That rule needs most branches to have answered, and each page starts its clock again.
Both failures had taken two minutes. So we ran three copies of the test on one busy core, under the race detector. Two failed in the same way: the list's round reached its last moment, after 93 s, with 94% of the pages in.
Nothing had stalled. The question took 35 s of CPU under the detector, and had a third of a core.

## What cost so much

| Cause | Change | Gain alone |
| --- | --- | --- |
| Packing searched two strings of digits for every byte of a key. | A table, tried from the far end of each possible run, so plain text is skipped eight bytes at a time. | A URL of 78 bytes: 995 to 360 ns. A key of 2,006: 33.5 to 0.33 µs. Both before deflating, and without the detector. On 300,000 random keys the bytes were the same. |
| After each of 1,100 pages the coordinator sorted all the subtotals that it had kept. The usual plan's long lists did so too. | It sifts once they have grown by an eighth, and may hold that many more meanwhile. | Not timed alone. It was 2.4 s of the 15 that the profile could place. With the first change, 39 s of CPU became 24 to 31. |
| Unpacking took a byte at a time, and both ends grew their buffers step by step. | Runs are copied whole, into buffers of the right size. | From there to 19 s. |
| The store reads a block of 64 keys, here 128 KB, for each key. | None. | Blocks of 4 took 24 s to 22, which is not worth a new format. |

Old and new then ran in turn with `GOMAXPROCS=1` on a busy machine. The question took 35 and 36 s of CPU before, and 18 to 19 after. Its round took 64 s before, and 28 to 29 after.
Without the detector it takes about 2 s.

## What is left

The test is unchanged, and its margin is about doubled. Five copies on one busy core still fail, with 98% or more of the pages in. The rest of the cost is spread over the detector's checks of a dozen copies of 20 MB.
