# 3710: late beats

**The problem.** On [the whole fleet](../../checks/3404-the-whole-fleet-on-twice-the-hosts.md#what-stands-in-the-way) a standby took the active coordinator for gone eight times in four minutes, after silences of 0.35 to 0.85 s. One change of roles queued a rush's questions for 2.5 s.

## What holds a beat up

We timed each step of the loop that sends beats, in one real rush with heavy dashboards (2,400 stand-ins, seed 990622, `--memory=5500`) on a crowded machine. Four of its turns took over 0.1 s, and the longest left a gap of 0.315 s.

| Suspect | In those four |
| --- | --- |
| The mirror's traffic | The beats have their own connection. A write took at most 0.2 ms |
| The group's lock | at most 3 µs |
| The collector's pauses, or its assists | pauses of at most 10 ms; allocating took 8 µs |
| **The timer's goroutine waited for a processor** | **51 to 262 ms** |

All four fell in a collection, during which the process [gives up its spare processors](../scheduling/750-the-kernel-chooses.md). So we guessed that keeping those would mend it.
It did not: beside 20 busy goroutines and constant collections on four crowded cores, a timer was up to 0.33 and 0.34 s late with them, and 0.10 and 1.05 s without. Go has no priorities, and a thread of its own needs a processor too. That cause stays, and so does a host that stands still.

## The decision

A coordinator is taken for gone after **0.7 s** of silence, in place of 0.3. A closed connection still counts at once, so a kill costs no more.

| | 0.3 s | 0.7 s |
| --- | --- | --- |
| Real processes, 40 stand-ins, the active one stopped for 0.6 s in a rush | the roles changed | they did not |
| A freeze is noticed after, with the client's own 0.35 to 0.55 s | 0.35 to 0.55 s | 0.65 to 0.75 s |

`lab sim` now lets a freeze go unnoticed for 0.75 s. With that and both changes of [3711](../link/3711-a-successor-ran-out-of-share.md), a freeze of 10 s in the benchmark's rush has a p99 of 3.73 s, where it had 4.19 (seed 770113, one run each).

## Not chosen

- *A second,* which would have covered all eight. A freeze would then miss its 4 s.
- *The old one takes its place back if it was only late.* By then the successor has restarted the questions, and each link's share is halved for 2 s or more.
- *Count the views' bytes as beats.* Their sender waits for the same processors.

The mirror still sends whole reports. Sending only what has changed needs the standby to have every earlier one, and we did not build that.
