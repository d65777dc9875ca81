# 2,400 processes on one machine

## The problem

The lab's branches must be real processes, so that killing one means something. The machine allows 32,768 threads in all and
20,000 open files to a process. Several fleets run on it at once, during tests. And a launcher that is killed must not leave
2,400 processes behind.

## Decisions

**The kernel ends the nodes.** Each is forked with a parent-death signal, so even `kill -9` of the launcher leaves none, paused or not.
That signal follows the *thread* that forked, and Go may end any ordinary thread, so four threads are set aside for forking. The other way,
a pipe that each node watches, would put a test mode in the product and would not end a paused node.

**Nothing waits for a node.** `exec.Cmd.Wait` blocks a thread for each child, which is 2,400 more. A node is reaped when someone next asks about it.

**Each fleet takes a loopback address of its own**, `127.x.y.1`, with ports from 10,000 up. Asking the kernel for free ports would give
ephemeral ones, which any outgoing connection may take while a node is down. Blocks of fixed ports would leave room for only nine large fleets.

**Hosts share a folder and a seed, and never talk.** The roster follows from the seed. The HTTPS authority and the token are derived from the
coordinators' bundle. So a fleet on many hosts needs no command of its own to prepare it.

**One `GOMAXPROCS` for each branch in a crowd; the collector as in production.** 200 branches of 50,000 counters at 30 updates/s, over 12 s,
on a busy machine, so the cores are rough (`lab up --branches 200 --counters 50000 --rate 30 --report 12s --env …`):

| Setting | Threads a branch | MiB a branch | Cores in all |
| --- | --- | --- | --- |
| **`GOMAXPROCS=1`** | 7.7 | 14.5 | 0.67 |
| `GOMAXPROCS=2` | 8.6 | 15.2 | 0.89 |
| `GOMAXPROCS=32`, Go's default here | 18.7 | 18.7 | 0.85 |
| `GOMAXPROCS=1`, `GOGC=50` | 7.7 | 11.7 | 0.75 |

Go's default would need 45,000 threads for 2,400 branches. `GOGC=50` saves a fifth of the memory, but memory was not short, and the lab should
measure the settings that people run.

## The whole fleet

`lab up --branches 2400 --report 15s`, on 32 cores with other light work, between questions. This was the first version of the link layer.

| | `--idle --coordinators 2` | `--counters 50000 --rate 30` |
| --- | --- | --- |
| From nothing to all connected | 15.1 s | 9.7 s |
| Loading | | 119M counters in 32.8 s |
| Branches: cores | 3.8 to 4.3 | 3.9 to 4.0 |
| Branches: memory of their own | 16.6 GiB | 34 GiB |
| Branches: threads | 14,650 | 18,385 |
| Most threads on the machine | 16,136 | 21,894 |
| A coordinator | 0.85 cores, 290 MiB | 0.85 cores, 413 MiB |
| The launcher, with links and traffic | 0.9 cores, 98 MiB, 4,828 files | 1.3 cores, 282 MiB, 7,228 files |
| Packets a second | 14,300 | 7,150 |
| The links' lateness: p99, worst | 0.7 ms, 5 ms | 0.7 to 1.2 ms, 14 ms |
| Stopping, and deleting the data | 1.2 s | 5.6 s |

An idle fleet is not free: its heartbeats alone are three packets a second on each connection.

## What went wrong

**The emulator kept time at 400,000 packets/s alone, and failed under a real question.** A question wakes 2,400 processes at once, and the kernel
shares the cores fairly between them and the emulator's eight threads. Under classic TPUT its p99 lateness was 380 to 640 ms. We had tested it
against packets, and the danger was processes. Now a crowd of branches (more than four to a core) runs under `SCHED_IDLE`, which needs no
privilege, and the same questions gave 4 to 20 ms. The policy is set just after the fork and not inherited through it, as Go cannot stop the
world during a fork.

It is still not perfect. With other programs using more than half of the cores, the p99 was 3.5 ms during familiar questions and 11.9 ms during
first-time ones, which the report marks as not keeping time. And the price is that any other program starves the branches: in that run 4% of
them were late for each first-time question, though we did not show that this was the only cause. A large fleet needs a quiet machine.

**Every fleet took two seconds too long to start.** The launcher waited for the coordinator to be ready before it started the branches, and the
coordinator waits for branches before it is ready. Now it need only be listening.
