# A thousand branch-years

Each of the defects in [14](../decisions/time/014-time.md) and [15](../decisions/time/015-retention.md) needed two ordinary things to meet, weeks apart. `TestWholeLives` looks for their
relatives. It runs the real store, on a file system in memory, through a seeded life: open 3, 8, 12 or 24 hours a day, switched off at night or not, with
a crystal that drifts. The faults are outages, restarts, reboots, boots with a wrong clock, steps, suspends, pauses of a virtual machine, wrong
coordinators, restores and wipes with a replay or an accepted loss, and changes of the retention. The model is a list of batches with their true times.

After every batch, if the link is up, it demands that:

- a window that is answered has just the batches that first arrived in it, give or take 60 s at an edge, and lacks none that was lost;
- a window that is kept, and starts after the last fault that may cost windows, **is** answered. Clock steps, suspends, restarts, wrong coordinators and
  short outages give no such excuse once a boot has met a coordinator;
- the question without a window is answered;
- baselines, files and keys are bounded, and so is [memory](#memory-and-the-other-settings).

The sums and keys of one answer in four are read as well. `make test` runs eight lives of 45 days.

## The first run

`go test ./internal/store -run WholeLives -v -timeout 0 -days 365 -lives 210 -life N`, for N = 1, 211, 421, 631 and 841, side by side: under four minutes on five cores.

| | |
| --- | --- |
| Branch-years | 1,050 |
| Faults and backups | 132,796 |
| Windows answered, all right | 4,770,050 |
| Windows that had no excuse, all answered | 3,718,543 |
| Refused because the time was in doubt | 72,410 |
| Refused as lost, or not kept (many are asked from too far back on purpose) | 3,059,074 |
| Questions without a window, all answered | 3,935,413 |
| Most baselines and most files at any time, with retentions up to 90 days | 145 and 197 |

## What it found

No wrong window, in any run. It found three other defects.

1. **A branch with a wrong wall clock never took a correction** while its timeline was near enough. After a week it had drifted past the tolerance, and
   refused an hour for no reason.
2. **A retention of 90 days freed nothing for 55,** when set on an old branch. Some older midnights are now kept.
3. **Each boot pushed a good baseline out.** The one that spans a boot may turn out to stand for any hour or midnight, so it was counted as one of each.
   It is now kept without being counted.

## Memory and the other settings

The first run inferred memory from the number of keys. The process's heap cannot say more, since the lives and their disks share it. So each time that a store stops, and at
the end of its life, the test adds up its arrays outside the heap and all that can be reached from it by reflection. That may be 128 KiB, and 80 bytes for each of the most keys that it has held.
It does not see goroutines' stacks, or what is behind an interface. A life has thousands of keys, so this finds memory that grows with age, and not the cost of a full branch.

Every third seed is also lived a second time, with changes of the hour (40, 60 or 90 minutes) and of the key limit, often to less than the store holds.
The counters, the name and the secret cannot change: the folder is refused.

`go test ./internal/store -run WholeLives -v -timeout 0 -days 365 -lives 75 -life N`, for N = 1, 76 and so on to 676, takes about two minutes of a core for each N.

| | |
| --- | --- |
| Branch-years, and those with the other settings | 1,000 and 250 |
| Faults and backups | 129,336, with 1,826 changes of the hour and 1,859 of the key limit |
| Batches refused at the key limit | 76,751 |
| Windows answered, all right | 4,793,775 |
| Windows that had no excuse, all answered | 3,728,071 |
| Most memory, and most keys | 515,423 bytes and 11,351 |
| Most baselines and most files | 177 and 227 |

On the way to that run, four lives failed.

1. **A branch that takes no batches gained a file at each boot** (`settings=138`). Only the log's bytes made a checkpoint due, and a boot writes few. A full branch
   showed it, but an idle one does the same. Five segments now make one due.
2. **A retention of 135 of the fleet's days freed nothing** when it was set (`settings=402`), as [15](../decisions/time/015-retention.md) had said of any beyond 96. Six older midnights are now kept and not four,
   which serves up to 160 days and costs two more baselines. A longer one still waits.
3. **The test was wrong twice** (`settings=108` and `264`). It does not judge the retention's start within 60 s of its moving on, and took that to be on the hour.
   That holds only if the retention is a whole number of hours, as it is in all the other lives.

## What it could not find

It allows 60 s at an edge. `treetop lab check` allows nothing at a branch whose clock is right, and with an hour of two seconds it broke `windows` five times
(`--seed 338294450 --coordinators 2 --only wrong-clock,kill,pause,slow,restore --faults 60 --answers 800`).

- Three were at a branch whose link had been slowed. Its requests came too late to agree with anything, so it was sent a correction, which was
  off by part of the round trip and displaced a right wall clock. A wall clock that a correction bears out now wins.
- Two were one batch on the wrong side of one edge, at a branch with no fault in the 14 s before. The offset was in whole milliseconds, and the two clocks were read one after the other.
  Either could do that, and the record cannot say which. The offset is now in microseconds, and a reading that was held up is taken again.

With both changes the same seed kept every promise. A seed fixes the faults but not their timing, so that is weaker evidence than it sounds. [Entry 66](066-reviewing-time-and-the-border.md) found a likelier cause of the two.

The simulation also stays within [what is assumed](../../docs/reference/time.md#what-is-assumed): no two clocks share an error, and a pause is followed by a contact. It has one producer and
no coordinator's code. `internal/coordinator/time_test.go` covers the corrections and the majority on real nodes.

## A coordinator that is only a little wrong

`treetop lab check --seed 312179098` broke `windows` 12 and 18 times in two runs, at branches with wrong clocks, by about 0.65 s.
The check sometimes sets a coordinator's clock off by a third of its two-second hour. That is within the tolerance, so the coordinator
is of the majority, and its corrections passed its own error on. A correction now gives the median of the majority's clocks.
The same seed then broke nothing, in one run. `TestACorrectionGivesTheMajoritysTime` pins it.
