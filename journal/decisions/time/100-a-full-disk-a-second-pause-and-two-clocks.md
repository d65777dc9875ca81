# A full disk, a second pause, and two clocks

Tests from outside found three faults that [the simulation of a branch's life](../../checks/016-whole-lives.md) had missed.

| Fault | Cause | Now |
| --- | --- | --- |
| After a night with a full disk, a branch never took updates again | Up to 48 baselines waited for their files. The next checkpoint had to write all of them before it removed anything, and that never fitted | At most two wait. Batches are refused after that, and producers send them again |
| A machine that was paused each night lost all of the day's windows | Times stay provisional for a day after a step, in case the step was wrong. The next step widened all of them | A step forward is a pause, and widens only the times since the last agreement, unless it may be undoing a step back |
| A coordinator with a wrong clock cost the other its windows | The store had one flag for "the last request was right", and another request could come between hearing and pinning | The verdict belongs to the request: `HearTime` returns it, and `PinFor` takes it |

For the disk, we could have saved one baseline at a time and removed files between them. A checkpoint must start a segment of the log, so that needs a segment
for each baseline, and memory would still grow with the wait. The price of refusing is that a branch with room for its log but not for a checkpoint stops after
ten minutes. A quiet one used to go on for four hours, and a busy one for three minutes.

The simulation missed them because it had no full disk, asked with one coordinator at a time, and excused every window from before a pause. It now has
the first two, and a pause excuses only its own edges. It also asks on five-minute steps and with `last`, reads every counter of a window, and adds counters.
