# Keeping the share while coordinators come and go

## The problem

[Entry 73](../../checks/073-the-full-fleet.md) saw 51.6% of a link used, where the share is half. Each coordinator kept to its part of the share, but the parts
changed at once when one came or went, while the window remembers 20 s. We wrote a test in which two coordinators take all that they can of
a 128 Kb/s link while one of them joins, stops, dies or restarts. It found five ways past the share, one after another:

| Way | Cure |
| --- | --- |
| The survivor gets the whole share while the other's bytes are still in the window | One that has gone keeps its part until they have left. |
| A newcomer spends its part, which the other has already spent; or it has restarted, and forgotten | The branch counts everyone's bytes, and gives the newcomer a debt. |
| The report of all this can be late, or lost in the queue that the two have filled. We think that this gave the worst run, 57.8% | Three copies, and until it comes there is room only for small calls. |
| A handshake is about 10 KB, or 6% of that link's budget | A dial waits for room, and those who are connected pay for it. |
| Dials and probes to a dead coordinator go on for ever | The same. |

## Options

A fixed part for each configured address needs none of the first three cures. But the survivor of a failure, who has all the questions, would have half the share.

We also tried billing the survivor at once for all that the other had used, which is simpler than keeping a part for one that has gone. It turns bytes into link time at
the survivor's own measure of the rate, which two coordinators halve for each other. Urgent calls then stalled for 7 s in many runs.

## Urgent calls

When a coordinator's part is halved, what it has spent doubles, and even its urgent calls would stop for 20 s. So it is forgiven the excess, which is the newcomer's debt.
Bills for dials cannot touch the urgent reserve either. The reserve grew from 8% of the budget to 14%, and to 11 KB at least, because signals and acknowledgements come out of it.
Background calls stop at 56%, and long transfers at 70%. So after a background transfer an ordinary call still finds 2.6 s of the link.
The price is that a long transfer averages 34% of a link, or 27% in the background, where it had 39%.

## What is left

The test allows an urgent call 3 s, not one round trip: two coordinators that start large messages together still fill the link's queue once, before either
can know. The last form of the test passed 200 runs of 200, of twelve cases each. A branch that restarts forgets what it has used.
