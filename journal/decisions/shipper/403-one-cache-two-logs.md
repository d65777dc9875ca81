# 403. One cache, two logs

**Problem.** A cache with a spool writes each request to its own log too. A follower of that log read the cache's settings, and stopped if they named both files.
It could not tell for a rotated file that it was given by name, or for paths that were not the package's. `TestACachesOwnLogIsRefusedBesideItsSpool` gave an exact 2 for one request in both cases, at `c85110e1`.

Only the last option was built. The others lost on paper.

| Option | Verdict |
| --- | --- |
| Know more names and paths | A copy can have any name, and a shipper can run in a container. |
| Compare the two logs' requests | Their keys differ by host and query, and two caches behind one balancer serve the same URLs in the same second. |
| Have each shipper name its cache | Two names for one cache, such as `web` and `nginx`, double it in silence. |
| Report a gap, and count both | The lower bounds are then too high. |
| The first shipper keeps the branch until it is retired | It drops no line. But a new spool then waits for a person, and its gap lasts until one comes. |
| Keep the claims in the branch's list of feeds | No backup has that file, and it is not written together with a batch. |
| **The store counts no second from both kinds of log, unless a person says that they are apart** | Chosen. The claim is in the batch's own entry, so it survives whatever the counts survive. |

The kind of log goes in a header of its own. A branch that is not yet upgraded refuses an unknown field in `Treetop-Lines`, and the shipper would have put gaps in place of those batches.

A live follower claims up to the arrival of its batch, and not just its lines' times, which a wrong zone can shift by hours. A run with `--once` claims only its lines' times and a minute on each side, so that older files can still be loaded.

**What it costs.** A spool beside a followed log of another cache needs `--apart-from`, which the package gives for its three. Without it the follower stops and loses nothing, but the spool's lines up to the follower's last batch are a gap.
A cache's own follower used to stop before it counted a spooled request. It now goes on until the spool's shipper calls, and the second of its last batch is in the gap.

**What it leaves.** It believes `--apart-from`. A file that is loaded with `--once` is judged by its own times. Two followed logs are never rivals, since one cache often has a log for each site.
