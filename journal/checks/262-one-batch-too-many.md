# One batch too many

A lightly changed copy of the separate checker once broke its rule `once`, beside about eight other runs. After a kill and a restart, the seq of `b05` was 1 more than the batches that it can have applied.
Seq 761 seemed to be the branch's first anonymous batch (`~` at 1), though no recorded client sends such batches to `b05`. The record is lost.

**The likeliest cause is the checker's own probe, sent to the wrong process. That is inferred.** What is shown is that this gives just that symptom, and that we found no way for a branch to give it alone. Nothing in the product was changed.

The flags were `-seed 116543 -duration 3m -branches 8 -coordinators 3 -faults 3 -rest 1s -keys 2000 -hour 12s -askers 5 -rush 100`.

## What can raise a seq

- A seq rises only in `manifest.addBatch`. It is called when a batch is planned, when a log entry is applied, and when a backup follows the log.
- An entry is applied only if its seq is the next. One that came twice would stop the start, and not count twice.
- Only `Store.Apply` plans a batch, and it has two callers. One is `POST /v1/updates`. The other notes a reported loss, under a name and the number 2, and needs a header that the checker never sends.
- The store's own writes, such as the probe of a failing disk, are events. They have no seq.
- A batch counts under `~` only if its request has neither `producer` nor `batch`. One without the other, an empty name, or a name that starts with `~` gets 400. So no retry of a numbered batch can become an anonymous one.

So if the batch was `~` at 1, somebody sent the branch an anonymous POST with a content type.

## Who sends one

After each stop, the checker starts a second branch process on a copy of the folder. It learns the copy's seq by sending it one anonymous batch, which is not recorded.
Meanwhile it starts the real branch again. For each it asks the kernel for a free port, closes that, and passes the number on. It takes any 200 from `/readyz` there for its own process.
If both are given one port and the real branch binds it first, the probe goes to the real branch.

## Trials

Each candidate was forced once at `b05`, in a run of 25 s with two restarts and no other fault.

| Candidate | Result |
| --- | --- |
| The process on the copy is given the port of the restarted branch | **The symptom**, word for word, and no other breach. The branch's `state` has `~` at batch 1. |
| An anonymous batch from outside | The symptom. |
| An anonymous batch with no rows | The symptom: an empty batch takes a seq. The checker sends none. |
| GETs of eleven paths, a POST with no content type, and POSTs with half a name | No breach. |
| Every acknowledged batch of `b05` is sent again, unrecorded | No breach. |

The seed was run six times, three at once, with loads of up to 630 on 32 cores. None broke `once`.
Two of the three on a shared disk broke `recovers`: a batch took 0.65 s there, so a branch was still in its replay after 120 s. The three with their folders in memory passed.

## Which is likelier

The kernel chose among about 7,000 ports. In each of three runs, the starts of a real branch and of a process on a copy overlapped about 110 times, and none had one port.
That is at most one such meeting in 60 runs. It is fewer, since a port is bound early in a start.

A stray from another run needs that run to have the same loopback address, which is one of 62,500, and then the same port. With eight others, the address alone is shared once in 7,800 runs.
That holds only if the changed copy chose its address as the checker does, which is no longer known.

`treetop lab check` cannot make this mistake. It claims its address, gives out no port twice, and records every batch that it sends.
