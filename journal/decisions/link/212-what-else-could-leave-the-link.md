# What else could leave the link

## The problem

`link` and `link/protocol` had 4,870 lines, and were meant to be much smaller. [Journal 117](117-what-each-rule-of-the-link-is-worth.md) had switched off 30 rules. We tried eight more, which were newer or had been passed over.

| Without | Result |
| --- | --- |
| Handshakes count against the share | 52% of a link is used when a second coordinator joins. |
| Tests shrink the windows, instead of counting as a burst | A reply of 10 KB after a test takes 3.9 s, where the limit is 1.5. |
| Falls are taken back when the port was full | A link keeps too low a rate after the port has overflowed. |
| A long transfer restarts the count of probes | A throttled link is back after 21 s, where the limit is 15. |
| A test's few losses count towards parity | A large call needs a repair. |
| The first status waits | A small call takes 5 packets, not 4. |
| A fall goes below 128 Kb/s only in two steps | No test fails, and four simulated fleets are the same. |
| An idle branch takes the round trip from the beat | Likewise. |

The last two are seven lines, and stay. The first guards against real hosts that stall, which the simulation does not show. The second is part of the packet format.

## The result

The aim is missed. No mechanism went, and [journal 211](211-the-share-across-restarts.md) added one, so the packages have about 5,000 lines. `end.go` is now four files, one for each subject.

What could still go is features, each of which has tests of its own. The sizes are estimates:

| Feature | Lines | What would be lost |
| --- | --- | --- |
| Following a branch that a NAT has moved | 90 | Calls that are open at a move. The branch would dial again after about 4 s. |
| Reed-Solomon parity | 70 | A round of long messages would nearly always wait for a repair. |
| Keeping a second address of one coordinator in reserve | 45 | The two would replace each other's connection for ever. |
| Lowering the port's capacity when the host drops packets | 40 | Unknown. The simulation has no such drops, so we could not measure it. |

Together they are a twentieth of the code.
