# The long tail is on disk, and adds to what memory has

A branch was full at 20 million keys and 1.2 GB, which at 1% of new keys is six days. The aim is 100 million in 600 MB, still exact. [441](441-runs-or-pebble.md) chose the files, and [442](442-the-tail-at-full-size.md) has the measurements.

## The invariants

1. **A key's value is its part in memory plus its part in the tail.** An update never reads the tail, and nothing is carried back when a key returns.
2. **A move changes no row.** It writes a copy, `moved`, and each baseline then counts as at least that. So counters still only rise, and the undo log, tallies and heads are as they were. `forget` frees the slots, as after a retention.
3. **A tail never changes,** and has at most one live record of a key. Whatever is learned of it stays true.
4. **Only a checkpoint commits a tail.** The log knows nothing of it, so recovery and backups have one root.

## Designs that lost on paper

None of these was built.

| Design | Why not |
| --- | --- |
| A key is in one tier, and is promoted when it returns | Each new key needs a look-up before its acknowledgement, or a filter of 125 MB. Its history would have to enter baselines, which never change. |
| Keep 100 million slots, and page the rows | A whole baseline is then 700 MB, and 41 are kept. |
| Reset the slots that move, and rewrite the baselines | 1.9 GB for each move, and a counter would fall under open snapshots. |
| Link each slot to its record, for an exact histogram | Every change of a linked key needs its history, for every open window: 60 to 300 MB, or a read each. |
| Runs that add up, with no dead records | A threshold is then split among ten sides. Where the winners are in the tail that lists everything. |

## What that costs

The items above a threshold are found as TPUT finds them: one with over a + b has over a in memory or over b in the tail. That is exact.

The **histogram** is not, since only a pass over all ids could tell which keys are on both sides. It was exact by accident, and two things rested on that. Roofs need its top, so its two highest items still bound the two largest.
`leaders` took it that enough items lay above a level, and would have claimed a rest of 0. It now looks again.

**Outlines** cannot list 100 million items. They list memory's, and raise each bound by the tail's largest value and sum in the directory, taken by whole chunks. They are sound, and looser for a small directory.

A **filter** must be exact within 5 s, and the keys take 30 s to read. So it tests only the tail's largest keys, unless the threshold is too low for that. Its total and histogram then come from 1,024 blocks. At first that total reached `all_traffic` and `sources` unmarked, which broke P26. A flag now travels with it, and the answer has `traffic_is_estimate`. Without a filter the total is exact.

## Wrong guesses

- **That a snapshot should keep its own edition of the tail.** That was built first. A coordinator's pins last 30 s, so in a bulk load slots were freed only when the branch gave them up: two moves took 40 s, of which 25 were that wait.
  An edition is now made from the oldest open snapshot. It serves them all, and only open tables delay anything. No snapshot was given up in 38 moves.
- **That 5.5 million keys and 2.4 million spare would fit.** The kernel killed the branch in its second move. They are 5.2 and 0.7 million, and the undo log spills sooner once there is a tail.
- **That a move could read every bucket** to find returning keys. Under a memory limit each page read must evict another, and reading was 15% of the CPU at 15 million keys. Tags are an eleventh of the bytes.
- Finding each candidate by a binary search for its id was 28% of a move. It now has a number.
- `errors.As(nil, new(…))` allocates. It was called for each key that a merge of key files read.

## How it is tested

The model, the power losses, the failed operations, the damage, the backups and the whole lives each have a twin with 6 to 80 keys of memory. One run checked 18,828 power losses. Ten mutations are each caught; one, tidying away a move's files, needed a test of its own.
`treetop lab check --forgetful --branch-arg=--memory-keys=40` kept every promise through 137 faults and about 1,300 moves.

## Left open

- Each history is on disk twice, by key and by id, but damage to one is not mended from the other. Damage to `moved` fails every window that reaches before it, until a restore.
- A folder that had 20 million keys keeps their slots' memory, since the slots' counters must stay.
- After a start, the first recap scans each counter of the tail, which takes seconds.
- The tail is the only layer that has left `store`. The block files should follow.
- Where millions of keys tie at the threshold, the tail is streamed in id order for each question.
