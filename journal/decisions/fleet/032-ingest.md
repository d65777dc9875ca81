# Reading updates

A branch is a guest on its cache's machine. 3,000 updates a second may take 5% of a core, and a replay must run at 500,000
a second. All numbers are from `go test ./internal/branch -bench . -cpu 2` with 80-byte keys, on a busy machine.

## Decoders

| Decoder | ns an update | Allocations for 300 updates |
| --- | --- | --- |
| TSV by `encoding/csv` | 253 | 316 |
| **TSV by hand** | 84 | 3 |
| JSON by `encoding/json`, into maps | 3,834 | 4,517 |
| **JSON by `jsontext` tokens** | 620 | 21 |

The two library rows were a few lines of benchmark, which we did not keep. Speed was not what ruled them out. `encoding/csv`
gives quotes a meaning, and keys may hold quotes. `encoding/json` turns bad UTF-8 into U+FFFD, so it would count a different
key without a word. It also needs the whole body in memory, and at 3.8 µs it could not reach 500,000 a second.

Over HTTP, synced, with one client whose own time is counted:

| | TSV | JSON |
| --- | --- | --- |
| Ten batches of 300 a second | 2.7% of a core | 2.8% |
| Batches of 10,000, back to back | 1,049,000 updates/s | 633,000 |

At the usual rate the format makes no difference. Nearly all the cost is for each request, not each update.

## Overload

A branch admits 48 MiB of bodies at once, and answers 429 beyond that. A body of known length is admitted whole. Charged
as they arrive, two large bodies could each stop the other halfway. A refused body is read to its end and thrown away, since
many clients read no reply until they have finished sending, and would see a broken pipe instead of the reason.

We sent twelve bodies of 32 MiB at once to an empty branch. One was taken and eleven got 429. Peak resident memory:

| Body | Peak at first | Now (one body) |
| --- | --- | --- |
| 400,000 new 80-byte keys | 296 MB | 208 MB |
| 8 million updates of one 1-byte key | 902 MB | 125 MB |
| 4.8 million new 4-byte keys | 1,225 MB | 535 MB |

Memory was bounded, but we had guessed a far lower bound. A decoded update took 40 bytes beside its key, and the map of new
keys was sized as if every update would be one. The interface allows such a body, so it cannot be refused. Folding repeated
keys while decoding would have cured the second row only.

Now a batch is packed as varints, only its first 65,536 ids are kept, and the plan of a huge group is given back to the system
before the rows grow. The last body creates a whole full-size branch in one step: 337 MB were resident six seconds later.

## Small processes

On 32 cores an idle branch had 15 threads, and 18 after work. With `GOMAXPROCS` at 2, which is now its default, it has 7 and
8, and took that first body just as fast (0.94 s against 1.02 s).

`GODEBUG=inittrace=1` found a mistake of ours. One pattern for the roster's labels, `\pL` repeated up to 63 times, took 12 ms
and 2.5 MB to compile. Every branch paid for it, since all nodes are one binary. Without it an idle branch's own memory fell
from 7.3 MB to between 4.9 and 6.2 MB.
