# 3102. Defaults that fit the fleet and the host

## The problem

The benchmark gave the coordinator 8,000 MiB and 300,000 packets a second. Without flags it had 3,760 and 100,000, and its views filled that memory in three minutes.

## Memory

In a rush on 2,400 branches, views held up to 1.4 GB and jobs 1.1. The default is now 2.5 GiB and 2.25 MiB a branch, which is the benchmark's at 2,400. It is cut to four fifths of the host's memory or the control group's, which the old default ignored.
The cost is that a busy coordinator on a large host now takes 7 GB where it took 3.6, since it collects garbage less often while there is room.

Views gave way in proportion to their worth, so one that had been asked twice lost half of its reports while abandoned ones kept a sixteenth of theirs. Now those that had one question, over two minutes ago, go first and whole.
The two minutes are for new dashboards, which [189](189-what-views-keep.md) found flushed. This has a test, and was not measured in a rush: none of ours filled the new default.

We did not make jobs wait to spare the views. All but the largest already keep to half of the memory, and a job that waits adds to the very p99 that the reports are for.

## The port

No host tells what its line carries, and a loss further up shows only as trouble on many links. So the default is what the fleet needs, as far as the host does not deny it: 400 Kb/s a branch up to the interface's rate, and 125 packets a second up to 100,000 for each core but one. It is never below the old one.
A default by the host alone would have sent several Gb/s from a large machine into a line of one. This one changes the bytes only beyond 2,500 branches. The links' tests keep the old pace.

## Saying what the limit is

The doctor has no token for `/metrics`, so `/readyz` names the limits. The cores count only from a wait of 25 ms: at the 5 ms from which upkeep gives way, a coordinator with half of its cores idle was "limited" most of the time.

## Bugs 222 and 1504

Both tests still fail. More memory by default makes [1504](../../bugs/scheduling/1504-no-wait-cures-a-lack-of-memory-open.md) rarer, and the doctor now names the cause of [222](../../bugs/scheduling/222-a-starved-coordinator.md).
