# Checking the promises from outside

An answer names `(epoch, seq)` for each branch. To recount it, the check must know which batches that stands for. It may not
ask the code under test, and the branch may since have been wiped. These choices were settled by argument, not by measurement.

## Which batches does a seq stand for?

| Option | Why not |
| --- | --- |
| One producer for each branch, so that `seq` is the batch number | It never tests shared syncs, or a replay in another order. |
| Read the branch's log | It shares the format, and trusts the disk under test. |
| A general linearizability checker | It searches orders of thousands of operations. The receipts already give nearly the whole order. |
| **Infer it from the receipts** | Chosen. |

A batch's content is a function of its branch, producer and number. So a branch's state is a short vector: the last batch of
each producer. Its entries sum to `seq`. Receipts bound each entry from both sides, and the candidates are the vectors within
those bounds that have the right sum. There is one, unless two producers lost their replies at once. Then the judge accepts
either. If there is none, the snapshot never existed. Wipes, copies and backups make each branch's lives a tree, and a `seq`
below a life's start is looked up in its parent.

A new process is first sent a duplicate by a producer that counts nothing. The reply gives its epoch and `seq` before anything
else can move them. A real producer could not do this: a duplicate as its first request would hide its gap.

## Record first, judge later

The judge reads only the record. So a rule can be mended or added and old runs judged again. Two of the bugs in
[63](063-what-the-check-found.md) were confirmed that way, in records that were made before their rules.

## The promise that is hard to state

"A branch that lost data is left out" is false as it stands: nobody can know of a loss above the last mark. "Left out if the
coordinator says so" would check nothing. The judge demands it when the record shows that somebody knew:

- the branch answered a producer with a gap, or was restored from a backup;
- the same coordinator process had named a snapshot with more;
- any coordinator had, and then it and etcd were left alone for five seconds.

## Rules that were wrong

- **"An hour begins at one `seq` for ever."** A branch whose clock had been 600 of its hours ahead disowned those marks and made
  new ones. No batch was counted twice, and the windows in doubt were refused, so the promise was kept. The rule now stops at
  a leap of 48 hours. In its place, at any leap, no batch may be in two windows that do not overlap.
- **"A snapshot is from before the window if `taken_at` says so."** After a clock steps back, a snapshot can hold batches of the
  window and still bear an earlier time. The rule now applies only if its window is empty.
- **"A sound coordinator never refuses a question."** It came to refuse a window that no branch keeps, which the promise
  allows. Just that refusal is now let pass, and only if the window really is older than the marks.

All three, and the two replaced plants of entry 62, have had a second reader. The first rule had been eased too far: any leap, even
forwards, freed every hour. Now only a leap back does, and only for the hours that then lie ahead. A run with 32 wrong clocks kept it.
The second stands, since the batches of such a snapshot are still held against the window. The third stands, but is a little wider than
it need be: it does not read the reason for the refusal, and would excuse one of an old midnight, which is kept.

## Faults that were too kind

- A branch that is seen at once after a roll-back is below its old `seq`, so even a mark that is only a `seq` would notice it.
  Half of all returns now happen behind a cut link, which opens once new batches have passed the old `seq`.
- With waits of at most 3 s, no question outlived many others. Allowing 45 s found two bugs in the next run.
- Steady faults would leave no question about the whole fleet exact. Storms of 24 s alternate with calms of 8 s.
