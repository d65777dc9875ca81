# Two holes in admission: the cores, and a short wait

[An audit](../../checks/152-auditing-the-tests.md) found two ways in which admission broke a promise.

## A flood of slow plans was admitted whole

Planning was in no job's cost. A separate rule refused an asker once one of its jobs had waited 5 s for a core, which is too late for a flood that comes all at once.
Of 200 plans of 0.9 s the last was answered after two minutes, where the interface promises 429 within a second.

The cores are now a third resource in a job's cost, beside the links and the port, and that rule is gone. The same flood has 28 admitted, of which the last ends after 21 s, and the rest refused at once.

[We had deleted such a cost](142-what-each-rule-of-the-scheduler-is-worth.md) because it is measured by the clock, so that a busy host raised every price. This time it is charged only to ordinary jobs, and not at all if the process
stood still meanwhile. A cost is the largest of the three, so the cores change nothing until they are the scarcest. In a simulated rush of 150 branches (seed 53) every figure was the same.

A coordinator's very first questions still have no price. A flood of those is admitted and answered late, as `schedule/testdata/planning` shows.

## A short wait was starved

A question with `wait=100ms` has a budget of 5 s. If its asker's other questions keep 20 s of work queued, it never fits, and `lab check` saw one refused for two minutes. Most fleets have one token for all their staff.

| Option | Verdict |
| --- | --- |
| leave it: the interface allows 429 | A dashboard with a short `wait` would go dark whenever the fleet was busy. |
| admit it by the usual budget | It would be answered long after its `wait`. |
| move its turn forward among all askers | Anyone could jump the queue with a parameter. |
| let it pass only its own asker's jobs | A thousand questions, each with a wait a little shorter than the last, were all admitted, and another asker was refused. |
| **that, if it would also have been admitted behind them** | Chosen. |

In `TestAShortWaitGetsItsTurnInAFullQueue`, 54% of the usual questions were served and none of those with a short wait. The test now demands at least half as many of those.
