# Tests in tiers

## The problem

CI took 17 minutes, and plain `go test ./...` ran nearly all of it. We wanted a quick tier of a
minute on 8 cores, with no child process and no real sleep, and everything under the race detector
in 5 minutes on 32 cores. No test was to become less strict.

Every figure is from one run on a 32-core machine that other work shared, at a load of 50 to 600.
Wall times are therefore too long, and those from before and after had different loads.

## The quick tier

Each package ran one test at a time, while a wrapper read its CPU time and the states of its threads.
The tests took 509 CPU seconds or more, and 259 after the worst had been given fewer seeds
(`tier.Size`) or left out (`tier.Slow`). The full tier has the old numbers.
With a few more left out, `go test -count=1 ./...` on 8 cores takes **55 s, and 279 CPU seconds**.
That includes linking, with a warm build cache.

`strace -f -e trace=execve` shows no child. For sleeps, `go test -overlay` replaced the runtime's
`time.Sleep` with one that prints its caller outside a `synctest` bubble. Each test that it named has
left the tier. Short waits on timers and loopback sockets remain. Nothing checks either rule in CI.

The rig of `internal/fleet` polls on the real clock, so most of that package's tests are now only in
the full tier. A rig on virtual time would bring them back.

## The full tier

Before these changes it took 22 minutes, and 10,170 CPU seconds. **That is 5.3 minutes of 32 cores,**
so no schedule can do better without doing less. Most of the wall time was tests waiting their turn:

| Package | Wall, s | Of which serial | Change |
| --- | --- | --- | --- |
| `test/e2e` | 1,173 | 782 | 17 tests of the heap, of timing or of fixed random numbers call `tier.Alone` |
| `store` | 924 | 609 | parallel tests and seeds |
| `lab/check` | 807 | 805 | its four fleets run side by side |
| `plan` | 749 | 622 | parallel tests |
| `link/protocol` | 723 | 238 | each link is a parallel subtest |
| `link` | 713 | 519 | parallel tests |
| `cmd/treetop` | 508 | 491 | 300 attempts that wait for `fsync` overlap: 407 s became 10 s |
| `lab/targets` | 501 | one test | three fleets side by side: 128 s |

The binary is built once. `scripts/run-test` lowers the priority of the packages that only compute,
so that running them side by side takes little from tests with real deadlines.
`make test` then took **12 minutes**, and 9,270 CPU seconds, with little else running. No package but `lab/sim` took over 440 s.
That run also showed a race in a test of the store, which read the key files while a checkpoint was under way. It now waits.

**The 5 minutes are missed.** Three simulations in `lab/sim` are each one long history, which cannot be split:

| Test | Under the race detector, s | Without, s |
| --- | --- | --- |
| `TestACoordinatorStartsWithinItsMemoryLimit` | 1,081 | 52 |
| `TestLaterPollsDoNotPutOffAQuestionsDeadline` | 969 | 43 |
| `TestADashboardOnTheLastQuarterHourDoesNotGetWorseWithTime` | 730 | 22 |

We hoped for a hot spot, but their profiles are flat. Fewer views or
minutes would weaken them. Running just these without the race detector would keep every assertion,
and other simulations take the same goroutines through it, but it is a check less, so it was not done.
After them come `TestFleetKeepsItsPromises`, at 214 to 403 s of real faults, and a few tests with
hundreds of thousands of keys.

## All at once lost

`d2518fd8` started every package together, each with up to 32 parallel tests, and took under 11 minutes. But its first minute starved two real fleets, and priorities did not save them.
`TestFleetKeepsItsPromises` saw a 429 after 1.46 s, while the other coordinator took 1.6 and 2.0 s to hand over an answer that it had in memory.
`TestAnalystsAreAnsweredAndChecked` had questions refused, while they spent 3 to 5 s outside the coordinator and the emulator ran 320 ms late.
So `scripts/test-all` runs the packages of whole fleets after the others, and few at a time. That is also faster: **8 minutes 50 s**. No test's limit, timing or seed changed.

## The longest tests, later

The store's tail and more simulations took the whole to 27 minutes, of which `store` and `lab/sim` needed 15 to 17 each. So we did what we had declined above.

| Change | What it gains | What it costs |
| --- | --- | --- |
| `18307e14`: four tests run at full size without the race detector | with it they took twenty minutes | three meet it only at their quick sizes, and one never |
| `40937e10`: a test of power losses runs in eight parts | it took one core for nine minutes | nothing |
| `40937e10`: two simulations and a flood of keys run beside the rest, without the race detector | they took seven to twelve minutes each | they never meet it |

The 27 minutes were measured after the first change. With all three, `make test` took 15 and 18 minutes on two machines, and 12,600 CPU seconds on the second. That is 6.6 minutes of 32 cores.

## Flaky tests

| Failure | Cause | Mend |
| --- | --- | --- |
| a node of the lab finds its address in use | probably a child that another test forked while the lab was trying the address, and that held the socket until its `exec`; seen once, and not reproduced | the trial holds `syscall.ForkLock` |
| hints are gone after a restart with etcd | their last write had a very short limit, and ran beside the packing of 16,384 marks | in the coordinator's stop |
| `TestARecordIsCheckedAfterAPowerLoss` has 403 batches, and wants 600 | it counts batches in 18 s of real time, at a load of over 200 | only the priorities above; its limit stands |

## Known bugs

Each of the 14 marked tests failed with its named message in five runs of five under the race detector.
So the mark for a bug that shows only sometimes was deleted.
