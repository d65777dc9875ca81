# Trying it from outside

We drove the binary through its public names only: a separate script with its own UDP relay, workloads and sums, on 1 to 100
branches. The machine was very busy, so times are rough. No answer was wrong, no bound false, and no question took a fourth
round. That includes 1,048 answers from binaries built with `-race`, while branches were killed, paused and cut. What broke was
elsewhere.

## A repeated question took three rounds

Start, load, ask, ask again: 3 rounds and 3.9 s. Upkeep had pinned the fleet while it was still empty. Its plan arrived first, and
the question's own plan was thrown away as a latecomer. Now the plan from the later snapshots stands. Five fresh fleets then gave
one round each time. Benchmarks that warm up first cannot see this.

## A roster that overstates a link lost healthy branches

With 2,000 Kb/s on the roster and 128 on the wire, first questions came back with branches `late` or `unreachable`. On a simulated
link a call showed no sign for up to 3.0 s, queued behind our own long message. We first suspected how slowly rates are learned, and
left that alone: it is slow so that a busy host cannot make it collapse. Instead, a long message that is getting through now counts
as a sign for every call behind it. The longest silence fell to 0.9 s.

One case is left. With that rate and a queue of 5 s, our own queue can pass for a long round trip, and the branch for a straggler:
1 question in 9. A `wait` includes it.

## A failed try at ceilings made flat data dear

Four branches of 20,000 even counters, at 128 Kb/s. Ceilings are tried first, since they are cheap and often enough. Here they prove
nothing, so every fingerprint survives to the last round and needs its key. The fastest branch was asked for all of them, at an
assumed 100 bytes each. Skipping the try would have turned other questions from seconds into minutes. So the keys are now shared
out among the branches when that ends sooner, and sized by those already seen.

| | Wait asked for | Time to the exact answer | Bytes on the busiest link |
| --- | --- | --- | --- |
| before | 561 s | 164 s | 1,141 KB |
| after | 131 s | 90 s | 631 KB |

On flat data the wait that an answer asks for has always sufficed. With skew it guessed the survivors, and a property test found it
short once, at 30 bytes a second: 112 s, and then 305 s. [07](../decisions/proof/007-no-skew.md#the-wait-that-is-quoted) has the cure.

## Smaller things

- With `wait=30s`, a branch paused for 13 s was given up after 10. It is now held for as long as its connection lasts.
- A new coordinator was ready after 2 s, while branches 600 ms away were still shaking hands.
- A branch would open a running coordinator's data folder, and a coordinator a branch's.
- Not mended: `--plan tput` sends its leaders in one message, so k = 10,000 with 2,048-byte keys is incomplete.
