# Should a survey wait for the links' tests?

A survey waits until 95% of the links have been tested, for at most two minutes. Since [177](../planning/177-bytes-on-the-slowest-links.md) it also treats an untested link as a slow one.
That made the wait look like a rule that could go, so we took it out and measured.

`lab sim --branches 300 --counters 50000 --settle S load,operators=400,rushes=0s,for=100s` at `963f43d`, from a fleet that has just booted. No question was lost in any run.

| The worst first-time small question, in seconds | Seed 21 | Seed 22 | Seed 23 |
| --- | --- | --- | --- |
| questions begin after 5 s: the survey waits | 14.0 | 16.9 | 2.1 |
| it does not | 12.6 | 8.3 | 14.8 |
| questions begin after 25 s: **the survey waits** | **1.7** | **1.8** | **1.5** |
| it does not | 6.0 | 5.9 | 1.7 |

The wait stays. Without it every link is surveyed as a slow one, and the catalogue is shallow until the next survey, which we take to be the cause of the slower questions. The other variant was never committed.

Neither helps in the first 20 s after a whole fleet boots. The links are then paying for their tests, and each of a dashboard's panels is a first-time question without a catalogue.
A coordinator that restarts meets none of this.
