# When a batch cannot be replayed

## The problem

A restored branch asks for batch 41, and the log that held it has been deleted. Batches 42 onwards cannot be applied before
it. A branch counts as caught up when its producers' numbers reach those that it once had, so whatever we send as 41
will be taken for the lost data. But only an administrator may accept a loss.

## The options

None of these is a matter of speed, so there are no timings.

| Design | What goes wrong |
| --- | --- |
| Stop and wait for a person | Nobody is on site. The logs go on rotating, and the loss grows each day. |
| Send empty batches in the hole | The branch believes itself whole. Answers are marked exact and are wrong. |
| Renumber what is left | The same, a little later, when new batches make up the numbers. |
| Move what is left to a new producer | Right at first. But if someone then finds a newer backup, the moved batches are in it under their old name and count twice. |
| **Fill the hole, after making the branch owe something that never comes** | One more request. |

The last needs nothing new of the branch. A gap in a producer's first request already tells a branch that it has lost data.
So the client sends batch 2 of a producer `NAME.lost-41`, and nobody ever sends batch 1. Everything that survives is
counted at once, every number keeps its meaning, and the branch stays `behind` until `treetop accept-loss`. After any
failed request the client says it again before the next empty batch, since the branch may have been restored once more.

Each seeded history ends by deleting a log and wiping the branch. The test demands that a loss is reported if, and only if,
some line is missing. A file that cannot be read is not a loss: the replay waits, and names the file.

## When the ledger is lost instead

Our first design used the log's name as the producer. It fails twice.

- The ledger is lost and the branch is not. The shipper starts from 1, its batches are dropped as duplicates, and later
  ones count old lines again.
- The box gets a new disk. A new shipper's batches 1 to 5,000 pass for the 5,000 that the branch has lost.

A random part in the producer's name cures the second and makes the first worse: the whole log counts again. So the shipper
also leaves one empty batch under the bare name. A new ledger that finds it refuses to start without `--from-end`. So does a
ledger whose newest number is below the branch's.

## When both are rolled back

A snapshot of the whole machine takes branch and ledger back together. They agree with each other, so the shipper sees
nothing wrong. Coordinators know that the branch once had batch 5,000, but new batches would reach that number and pass for
the lost ones. We found this while writing this page, not in a test.

A new producer name at every start would close it. But a restored branch waits to hear from every producer that it ever
had, and a shipper in a crash loop would make thousands. Instead a receipt now carries `owed_batch`. A client that is told
of a batch beyond its own newest reports a loss as above.

**The limit:** the branch learns what it is owed from a coordinator. If it is cut off from all of them until new batches have
passed the old number, the loss goes unseen.
