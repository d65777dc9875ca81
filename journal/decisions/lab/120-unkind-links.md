# Links that differ

## The problem

Every link of the lab had one fixed rate, the same each way and right in the roster. Treetop was tuned on those. Runs from outside, with a token bucket
of 32 KB on every link, left a quarter of the answers incomplete and took 78% of a link. [Journal 70](070-emulator-against-real-links.md) had seen a hint of it, and guessed the cause.

## The model

A line already knew when its queue would be paid for at its rate. A bucket only sends each packet earlier than that, by the time that a bucketful takes.
A policer drops what would still have to wait. That needs no new state, and a test holds it to a twin that counts tokens.

The default fleet keeps its rates and round trips, seed for seed. [The lab's guide](../../../docs/results/lab.md#starting-a-fleet) has the shares of each kind. They are our choice, not a survey's.
Policers start at 8 KB, and not at one packet: such a policer drops any two full packets that arrive together, and no site would keep it. `--bucket 1500 --policed` still makes one.

## Against Linux's tbf

```
scripts/tbf-against-emulator -- --branches 40 --counters 50000 --binary BUILD-OF-4c62676
```

40 branches with 32 KB on every link, 160 operators and two dashboards, ten minutes, the same 1,490 questions. One run each, on a busy machine; both emulators kept time.
The last column is `lab sim` with the same flags.

| | Linux's tbf | Emulated | Simulated |
| --- | --- | --- | --- |
| exact | 90.2% | 90.4% | 99.3% |
| refused | 26 | 31 | 11 |
| familiar, small: median, p90 | 0.606, 0.668 s | 0.606, 0.752 s | |
| familiar panel: median, p90 | 0.706, 1.346 s | 0.730, 1.210 s | |
| first-time, small: median; exact | 1.22 s; 104 of 153 | 1.24 s; 108 of 153 | |
| the most of any link over 20 s | 80% | 92% | 42% |

**The emulated bucket agrees with the real one.** It also shows the failure that was seen from outside.

**The simulation did not show it.** Its packets cross the same bucket, but its model of the link layer was told each true rate, and the failure is a rate that is measured too high.
A simulation says nothing about buckets until it runs the link's own estimator.

Policers were not compared: this kernel has no `police` action.

## Where the tbf sits

A packet crosses loopback twice, before the emulator and after. Shaping both ways before the emulator would count only the bytes that passed, as the model does.
But a packet that waits in a local queue still fills its sender's socket, and the coordinator has one socket for all links. So both ways are shaped on the branch's side,
and bytes to a branch are counted even if `tbf` then drops them.
