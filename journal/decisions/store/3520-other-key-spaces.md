# 3520: other key spaces

**The problem.** Treetop found the object that filled a link, and the operator then needed a log store to learn who asked for it, and which status or origin it had. A second shipper keyed by address doubled every total.

**The choice.** A selection names its space, and nothing above the store knows more of them. So the proof, windows, filters and history are the same code, and two spaces can share no report, since their selections differ. A branch keeps each space as slices of sums between baselines (`store/spaces`), in the batch of its objects.

| Option | Why not |
| --- | --- |
| A prefix on keys, in the objects' rows | Every sum, the key limit, the tail and the reuse of slots would need to tell them apart. Counters there only rise, so a client could never really be deleted. |
| A set of counters for each space | Six times the columns, paid by objects. |
| A second store | No batch would apply whole. |

These three were weighed by reading the code, and not built.

- **Room.** A space has 4 MiB. Beyond it, the smallest keys of the largest slices fold into a remainder for their first directory. Totals and `depth=1` stay exact, and rows get bounds.
- **Only errors have a path** in a key, or every object would be kept again in two spaces.
- **Not counted is not zero.** A window that has traffic and no batch that named the space has no upper bound. An older folder has left out all its batches.
- **Personal data is off** until `personal=` gives a retention, because an address is personal data in law and nobody should gather it by accident. Branches drop it, outboxes are rewritten without it, and coordinators never save or mirror a view of any other space. A log's batch is known by its objects, so it is the same batch without its clients.
- **No upkeep.** Nothing surveys or outlines the other spaces, which is why they cost no link bytes until asked. The price: a branch that is away is bounded only by an earlier asking, in that process. Promises P30 and P31 now say "for objects".
- **Imports** count the three spaces that are not personal, since the same files must give the same batches whatever the settings.

**Measured,** on a crowded machine.

| What | Result | Limit |
| --- | --- | --- |
| A branch of a million keys, given batches of 3,000 requests: 2,152 objects, and 238 rows in the default spaces | 4.62 → 5.40 ms a batch, **17% more**; 26% before its buffers were used again | 10%: **missed** |
| Its memory, at its peak | 123 → 125 MB | 10% |
| The shipper, at 3,000 lines a second | 5.25 → 5.56 s a minute | |
| Then a million invented agents and a million paths | 166 MB at the peak, and every batch taken | |
| A first top 100 on 2,400 branches with 480 keys each, all their own: `lab sim --data DIR --rate 1 first,k=100,scope=all,times=3` | 1.4 to 1.6 s, in 2 rounds | 4 s |
| A sum over a full space (`BenchmarkSum`) | 325 ms | |

The batches have 11% more rows, so the limit cannot be met on this mix while a row costs what an object's does. It is 0.08% of a core. The simulation has no spaces: it asked about objects with no memory, which is the same plan.

**The check.** `lab check --spaces` counts every update in a second space, under the same key and with other values, and asks half of its questions there. Seed 12, with two coordinators, 229 faults and 378 answers, kept every promise. Seed 11, with 360 faults and 719 answers, had no wrong answer. Its first verdict named 8 answers about the second space whose missing branch had no bounds: the judge had taken an answer about objects for their witness. That is the price above, and the judge now applies those promises only to objects.

**Misses and times.** `expired`, `uncacheable` and `fetch_ms` are ordinary counters, and are not defaults: `fetch_ms` takes 8 bytes for every key that ever missed. A fleet has room for 8 counters, so only two fit beside the defaults. More would change the log's entries, the claims and the stored totals, and was not tried.
