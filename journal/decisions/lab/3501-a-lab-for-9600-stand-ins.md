# 3501. A lab for 9,600 stand-ins

## The problem

A rush on 9,600 stand-ins had a p99 of 15 s on a quiet host of 32 cores, where the target is 4. The emulator was 269 ms late at p99, though two thirds of the host were idle. So the run judged the lab, and not the coordinator.

## What was done

- **Stand-ins take turns.** A round woke 9,600 goroutines, and the emulator's relays waited behind them in Go's queue. Now only half as many calls as there are cores are worked on at once. One that waits for its model's reply gives up its turn.
- **They reach their links without the kernel.** A packet took a system call at the stand-in and two at the relay, and now takes one. The model of the link is the same, and lateness is counted as before. With `--tbf` they keep the kernel's sockets.
- **The lab sizes itself by the cores that the coordinators leave it.** It had 64 threads on 22 cores, and each collection used them all for 230 ms.
