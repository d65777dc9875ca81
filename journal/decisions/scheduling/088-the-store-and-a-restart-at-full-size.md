# The store and a restart, for the largest fleets

## etcd and bbolt

Marks had been sized by arithmetic against etcd's limit on one request. `TestTheLargestFleetsMarks` runs them: 16,384 branches that all move, two coordinators on a real etcd 3.4,
one on bbolt, and an edit of the whole roster each minute. We expected the database to be what grew. It was etcd's memory, which holds its last 100,000 writes whatever is compacted.

| | Plain JSON, 16 minutes | Large records in gzip, 26 minutes |
| --- | --- | --- |
| one coordinator writes, an hour | 1.4 GB | 340 MB |
| and watches | 2.7 GB | 610 MB |
| etcd's file, level from the tenth minute | 509 MB | 110 MB |
| etcd's memory after 16 minutes | 2.1 GB, and rising by 100 MB a minute | 490 MB, and rising by 22 |
| etcd's processor | 0.05 cores | 0.05 cores |
| `fleet.db` | 4 MB | 4 MB |

At about 36 writes a second the 100,000 take three quarters of an hour, so the memory should level off near 5 GB and 1.2 GB. We did not run that long.
Saving all marks took 0.4 to 1 s, and once 2 s on a machine with three times as much work as cores. An edit of the roster took about as long.

Records of up to 4 KiB stay plain, so a fleet of the reference size can still be read with `etcdctl`. A log of changes would write no less, since every mark changes between two writes.
A roster that compressed to more than etcd takes would have been refused with the advice to mend etcd. It now gets 413, from either store.

## A restart

These are runs of `TestALargeFleet` at 10,000 branches, from the start of a killed coordinator to the first exact answer. The machine had 32 cores and a load of 40 to 190, so they say
where the time goes better than how much it is. More than about 14,000 stand-ins do not fit one machine's ports.

| Calls carried by | Down for no time, s | Down for a minute, s | From the end of a pause of 8 s |
| --- | --- | --- | --- |
| QUIC's datagrams | 33, 25, 42 | 22, 23, 27 | 6, 5, 12 |
| packets of our own | 19, 55, 17, 15 | 22 | 12, 22, 6 |

| Part | Seconds | |
| --- | --- | --- |
| loading marks and saved views | under 1 | the stand-ins' views are small, so this is too low |
| the branches notice | up to 3 | a branch probes after 3.1 s without a beat, and is reset |
| or after a long outage, they dial again | up to 20 | a back-off of up to 15 s, and a dial that takes 5 s to fail |
| handshakes | 6 to 10 | 1,000 to 2,300 a second, each with six or seven first packets |
| the last few | 1 to 5 | their handshakes timed out or were refused |
| waiting for quiet | 0 to 2 | |
| the first question | 1.2 to 1.5 | but 8 to 16 over QUIC's datagrams after a quick restart, when dozens of branches fell silent |

In the run of 55 s the load was 180. Stand-ins that were starved of processor time lost packets together, the coordinator took that for its own port, and cut its rate to 5 MB/s.
Two first starts under such load took 105 and 121 s.

Three faults showed, none of which a small fleet would have:

- **Branches were told that they were not on the roster.** The port opens before the roster is read, and 64 branches were quick enough. With large saved views it would have been thousands. They now wait.
- **A refused branch dialled again within 0.3 s,** though a refusal stands for 1 s, and each dial is charged 13 KB. On a slow link a dozen spend the share, and the next then waits up to 20 s. It now waits 1 to 3 s.
- **A slow sweep passed for a stall:** see [journal 87](087-work-for-each-branch.md).

**Address tokens lost.** QUIC lets a server give a client a token for its next connection, which spares the Retry and tells both ends the round trip. With a key that outlasts a restart,
Retry packets fell from 60,000 to under 100. But refusals rose from 2,000 to 30,000, and the restart took 40 and 44 s. The stand-ins share one address, which may hold 2,048 handshakes, and the Retry's
round trip had been spreading them out. That is how we found the second fault. Branches at many addresses might gain from tokens; we could not test that.

We left the back-off alone. A shorter one would gain at most 8 s after a long outage, and would cost every slow link more for as long as the outage lasts.

**Tests that are gone.** Commit `ea4b2c00` took out `TestALargeFleet`.
