# How long an incomplete answer waits

## The problem

An answer that was incomplete anyway let its last fiftieth go after the time that one read takes an idle link at the roster's rate. That was wrong both ways.
In a rush the slowest healthy link is always behind, so beside one dead branch it was left out again and again. And a round that was about to give up one branch did not count as incomplete, so it waited 2.7 s for a second.

## Options

Simulated, two seeds each, 400 operators for six minutes with 1% of the branches failing. The fleet of 80 also has rushes and a dead branch. Other changes cut the bytes between the rows, so trust only the large differences.

| | 80: answers that lack a healthy branch | Familiar small: median, p99 | 300: answers that lack one | Median, p99 |
| --- | --- | --- | --- | --- |
| as it was | 43 of 3,382 | 0.63, 1.10 | 1 of 1,980 | 0.87, 2.31 |
| wait for any branch that has answered us since, and leave none out twice in a minute | 0 | 0.62, 2.61 | 0 | 0.68, 3.37 |
| allow for all our reads on its link, at its share | 0 | 0.62, 2.63 | 0 | 0.68, 2.48 |
| **allow for them at its rate while it has credit, and go without a link whose round trip has grown** | **0** | **0.62, 1.38** | **0** | **0.67, 2.31** |

The median falls because a branch that is known to be failing gets no grace. What is left above 1.4 s at 300 is mostly answers that could still be exact, and links throttled to a sixteenth, which nothing shows until a long message has crawled.

## Wrong guesses

We took the link's word for which had slowed. It excuses a delay by our own bytes in flight, so in a rush a link with 2 s more on its round trip was "well" for 20 s at a time.
That is right while an answer can be exact. Otherwise the scheduler now holds the round trip against the branch's usual one.

## A restarted branch was `late` for 12 to 16 s

A killed process's connection lasts until it times out, and so does a call on it. The scheduler cancelled the call that *lingered* when it saw a new process. But a call is given up only after 2.7 s, and a quick restart came before that.
The call then began to linger, stayed silent, and was evidence against the new process in every round. A call now remembers its process (`TestACallToAKilledProcessIsNoEvidenceAgainstTheNext`).
