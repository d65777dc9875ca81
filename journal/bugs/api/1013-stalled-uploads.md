# Bug 1013: two stalled uploads kept all updates out

**How it showed.** In the case `stalled-uploads-block-updates`, two clients sent only the headers of large batches. An idle branch then refused one line for two minutes.

**Found by** a model testing the clients.

**Cause.** A body reserves its whole length as it starts, and could keep that until the request's deadline.

**Fix.** Large bodies leave 2 MiB to small ones. One that stands still for 10 s gets 408, once there is no room for the largest body.

**Test.** `branch.TestStalledSendersKeepNobodyOut`.

**Cost.** A timer for each read of a body of over 64 KiB. `BenchmarkIngest/tsv/peak` took 11.5 and 12.9 ms before, and 11.1 and 12.0 after.
