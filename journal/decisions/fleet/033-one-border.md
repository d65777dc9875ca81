# One border for all that a branch says

Seven tests showed one branch harming the rest. Each was in a different place, and each had the same cause: a field was used where it
arrived, and checked, if at all, by whoever used it.

| What one branch did | Before | Now |
| --- | --- | --- |
| gave its time in microseconds | every question failed, also after a restart | it is missing, for `snapshot` |
| withheld a key | 500, and no culprit | it is missing, for `body` |
| named 40,000 producers | its neighbours' marks were not saved, so a wiped one was exact and wrong | refused; no mark passes 128 KiB |
| claimed the last generation | its name could never be counted again | refused, for `standing` |
| put 8 MiB in its hello | every answer took 40 MB | refused at the first packet; answers stay under 8 KiB |
| let its `seq` fall | polls without pause | at most four a second |
| opened 60 connections and finished no hello | 961 MB | 6 MB |
| sent four million empty keys | 970 MB allocated | 62 MB, sender included |
| acknowledged one packet in eight | twice the bytes on every other link | 5,356 bytes before and after |

Now one function decodes and checks every reply, for questions and for the session's own requests alike.
[docs/fleet-state.md](../../../docs/internals/fleet-state.md#the-border) lists the checks. This entry has the choices that were not obvious.

## What a violation costs the branch

It is missing from that answer, and has a warning. We considered shutting it out for some seconds as well, and did not build that: the work for
each reply is bounded, replies come only when asked for, and a check that wrongly blamed an honest branch would then cost many answers
instead of one. `treetop lab check` now fails if an honest branch is ever blamed.

## Size is not length

Protobuf turns 2 bytes into a 24-byte slice header, so a limit on length does not limit memory. A limit on the ratio does not work either:
honest lists of small numbers expand eightfold. `wire.Decode` counts the fields before it decodes, using the message's descriptor, so it
needs no change when the messages do. A small reply takes 3.1 to 4.4 µs with it and 3.0 µs without, on a busy machine (`BenchmarkDecode`).

The link had the same flaw. One 128-byte piece for each block of a 16 MiB reply holds about 3 MB of empty slices, so the limit on a
connection's unread replies counts those too.

## Marks in etcd

A record may have 1.5 MiB. With 16,384 branches in 64 records that is 6 KiB for a branch, or 150 producers. A shop that takes anonymous batches
gains a producer at each restart, so an honest branch can pass that.

| Option | Saving 2,400 marks | Why not |
| --- | --- | --- |
| 64 records, and a limit that fits them | 55 ms | It shuts out honest branches. |
| A record for each branch | 1,360 ms | 25 times the cost, for every fleet, and it needs a limit all the same. |
| Sum the producers into a few buckets | not built | New batches can hide lost ones, as with `seq` in [30](030-marks.md). |
| **64 records, and one more for each mark over 2 KiB** | 55 ms | Chosen. |

The times are `BenchmarkSaveMarks/etcd/2400`, the second with `largeMarkBytes` set to -1. A shared record of the largest fleet, with every mark at
2 KiB, takes 502 KB. Records merge, so moving a mark needs no migration, and older coordinators read the new keys.

Three details mattered. Size is counted in JSON, where `<` takes six bytes. The limit must hold for the merged mark, or a branch adds 128 KiB
with each connection. But refusing a *reply* because the merged mark would be too large lets a rogue lock out the clean box that replaces it.
So the border judges the branch's own progress, and the ledger stops the mark from growing.

## The generation

Any fixed limit can be reached by a rogue, and then no loss can be accepted. "At most one more than the mark's" shuts out an honest branch at a
coordinator that has lost its disk. The time in milliseconds is a limit that rises by itself and needs no memory.

## The fleet's loss

Each link now has an equal part of the estimate, and a link that has lost far more than the others together is scaled down. Its own estimate is
untouched. Our first version limited only the losses, and passed the test that we had been given: the fleet's loss stayed at 0.05%. But the
chance of a second loss rose from 0 to 0.17, and a request on a healthy link grew from 5,356 to 7,592 bytes. The test now checks the bytes.

## Lies that are well formed

The checks above leave a branch free to say anything that could be true. We wrote a test for each way in which that might hurt the others
(`rogue_test.go` in `internal/schedule`, `internal/plan` and `internal/coordinator`), before mending any.

| What one branch did | Before | Now |
| --- | --- | --- |
| gave a total that soars, in an idle fleet | 54 rounds of upkeep in four minutes, for 4 | 4 |
| gave a huge total, in a growing fleet | 4 rounds, for 7 | 7 |
| gave a huge total or an ancient time | an uncounted share of 10^-37, 0.5 or 1, for 0.05 | 0.04 to 0.1 |
| gave a huge total beside its leaders | an item of 1,000 was estimated at 10^9 | within 10% |
| gave a false histogram or threshold | all 11 honest branches were `over_budget` | it alone is |
| sent 8 MB that nobody asked for | taken in | refused, for `size` |
| announced 16 MiB and sent nothing | the question took 30 s | under 6 s, and the next under 1 s |
| left 16 MB in each of ten views | five lost every honest report | none does |
| volunteered 16 false newcomers at each watch | a true one was not offered | it is |
| held a key outside the prefix | the question failed | it is missing, for `body` |
| sent its pages slowly | all 20 branches were `late` | it alone is, and an empty page is a violation |
| withheld its keys from a survey | nobody was blamed | it is, for `body` |
| claimed an id one bit from an item that the others hold | its short name matched that item, so every honest branch was rejected | nobody is; names after the first round are whole ids |
| stalled its list in a question with a `wait` | all 20 branches were `late` | it alone is, within the wait |
| told a survey that it was working | no catalogue for 90 s | under 25 s |
| sent far more than the scheduler had booked, within what was asked | held, and not counted | counted; beyond its share it is `over_budget` |

Two fears were unfounded. A branch that only says it is working was already given up after about five seconds, and a survey already took no key that it had not asked for.

For totals we wanted one rule. A median is 0 where half of the branches lack a prefix, and a median of each branch's growth needs every
old total of every view. So a total counts for no more than the second largest. That needs no state, and changes little in an honest fleet unless one branch dwarfs the rest.

A limit on each kept report would cost such a branch its base at every question. So a report is cut down only when memory is short.

Lists are merged in step, so when one stalls all the others wait. Giving it up at the end of the `wait` leaves them no time, and giving it up when it is overdue
would break the quoted wait, since the slowest honest link always holds up the rest. But lists come in order of id, and ids are hashes, so the last id says
just how far one has got. It is given up when the others have only time enough left, and only if it would need over twice its proper pace to finish.

## What is not bounded

- Two branches that lie together. Each is the other's second largest.
- A survey lacks the keys that a branch withholds from it. That costs only speed.
- The work of decrypting packets that a branch sends unasked. Only its link limits that.
