# Following the guide

We wrote `docs/operating.md` from a real fleet: two coordinators over etcd with TLS and tokens, three branches and a shipper.
We caused most of the failures that it describes and copied what we saw. Then we ran its shell blocks unchanged, in order, with
nginx and Prometheus taking their settings from the page. That found things that no test had:

| What a new user met | What changed |
| --- | --- |
| `--since 7d`, an example in the help, made every branch "unreachable". Beyond 48 hours branches keep only midnights UTC, and the command line rounded to an hour. | The command line and the console now widen such a time to a midnight, and show it. |
| A mistyped log path bound the shipper's folder to the wrong name, and the corrected command was refused. | Nothing is recorded until the log has been found. |
| Counters of questions did not exist until their first event, which an alert on their rate would miss. | They start at 0. A test holds every series in `deploy/alerts.yml` against real nodes. |
| Two names for one coordinator make a branch's two connections push each other out for ever. | At first only a sentence in the guide. Now the second address is kept in reserve. |

## The units

Nodes run as a fixed user, and not with systemd's credentials, because those are copied at start and a renewed certificate
would need a restart. The shipper parses what outsiders write, so it gets a user of its own that cannot read the branch's identity.

`systemd-analyze verify` (252) accepts all three, and `systemd-analyze security` rates their exposure 1.5, 1.5 and 1.6 out of 10.
Under `strace`, every system call that the three programs made was within the units' filter. **We did not run them under a live
systemd**: a stand-in started each with its unit's user, environment and folder, but without the sandbox.

## A backlog

A million lines of nginx log (237 MB) reached a real branch in 10.3 s, on a very busy machine. At that rate a day of the reference
load, 259 million lines, would replay in about 45 minutes. Parsing is the first thing to speed up if that is too long.
