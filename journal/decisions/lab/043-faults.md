# More faults, drawn from one schedule, and a disk that hangs

## The problem

The benchmark knew four faults and the check twelve, each with code of its own, and all of them loud: a branch that is killed, paused, cut off or
two seconds further away is soon found out. The field also has quiet ones, and ones that strike a whole region.

## One schedule

`internal/lab/fault` turns a scenario and a seed into a list of changes: *from this time, this branch is under these faults*. A second function folds
any set of faults into a state of the branch and its link, and the launcher moves a real branch from one state to the next. The old way was a goroutine
for each fault, with a closure to undo it. That cannot run on a virtual clock, and two faults on one branch would undo each other: it had to spare a region that was cut off.

Kinds are dealt from a shuffled deck. With independent draws, the 24 faults that open a run at 1% would miss some kind more often than not.

The check shares the kinds and the states, but not the schedule: its faults wait for restarts and replays, which no schedule can foresee.
Faults that lose data or falsify a clock stay in the check, since the benchmark's oracle assumes neither.

## Hanging a disk

The nodes have no test mode, and the lab needs no privileges.

| Way | Against it |
| --- | --- |
| `fsfreeze`, or a device-mapper delay | Needs root, and a file system for each branch. |
| A FUSE folder | Needs `/dev/fuse` and a mount. Every read and write then goes through the launcher. |
| `ptrace`, attached for the fault | Free until then. But it stops every system call, the sockets' too, and its stops mix with the launcher's own `wait4`. |
| **A seccomp filter that notifies the launcher** | Must be there from the start, so it costs something always. |

We built only the last. A filter is inherited from the thread that forks, and the launcher already forks on threads of its own, so there is no wrapper program, and any
`--binary` works. It stops `fsync`, `fdatasync` and `pread64`; the launcher lets each go on at once, unless that branch's disk hangs. Only branches get it.

The cost, for 24 branches that take 50 batches a second each (`--interval 20ms`, `idle`, one run on a busy machine): the launcher went from 0.35 to 0.51 cores,
and the branches from 0.76 to 0.85. That is about 0.2 ms for each batch, or half a core for 2,400 branches at one batch a second.

## What each fault costs `dc36fe0`

190 branches × 20,000 counters, the load of `dc36fe0` at `speed=6` for 60 s after a warm-up, about 75 familiar and 11 first-time questions each, one run each.
No answer was wrong.

| Setting | Familiar within 1.2 s | Median | Longest | Notes |
| --- | --- | --- | --- | --- |
| `faults=0.01,only=congest` | 93% | 0.82 s | 1.4 s | |
| `only=slow` | 88% | 0.67 s | 2.8 s | |
| `only=throttle` | 80% | 0.68 s | 2.7 s | |
| `only=lossy` | 81% | 0.62 s | 3.7 s | |
| `only=hang-disk` | 100% | 0.62 s | 0.7 s | **Eight first-time questions took 30 s or more.** |
| `kill=r07/r08,return=15s` | 96% | 0.62 s | 4.4 s | |
| `flap=r07/r08` | 81% | 0.62 s | 4.6 s | |
| `slow=r07/r08` | **11%** | **2.63 s** | 5.5 s | First-time questions took up to 9 s. |

- A branch whose disk hangs still answers familiar questions, from memory. A question that needs its disk waits the whole 30 s, since the branch says that it is working.
- A link is a straggler only if its round trip is far beyond that of all but a thirty-second of the fleet. Eight slow branches of 190 are more than that, so they set the pace.
  [Entry 44](../scheduling/044-a-minute-of-long-waits.md) follows that up.
