# Breaking the roll-out

The packages and the enrolment were built apart. After they were merged, a fresh reader followed [the guide](../../docs/guide/install.md) on four Debian 12 machines under QEMU
(systemd 252, one emulated core each), and then read the code. Unlike [the first trial](../decisions/security/126-packages.md), the caches had already been serving and logging.

## Found

| What happened | Why | Now |
| --- | --- | --- |
| **A node that panicked stayed down** | The units did not restart after status 2, our mistake of usage. Go's runtime ends with 2 as well. | They always restart. |
| **One join pasted at the wrong shop took down two** | It replaced that shop's key, and revoked the other's. | Joining never replaces a file that has another name. |
| A join that had succeeded, run again, said "used by another machine" | Its key file was gone, so it made a new key. Those words are our sign of a theft. | The bundle names its invitation, and applies with its own key. |
| **After `rotate --stolen`, a coordinator kept the stolen authority in silence** | It could not read the new file, and only branches reported that. | Both log what they use, and why not. |
| **A branch trusted a stolen authority again after a restart** | Its disk was full when it renewed, and it did not try to save again for 45 days. | It keeps trying. |
| The same, for every branch that was set up by the old guide | Its identity was in `/etc`, which the unit cannot write to. | The package copies it to where it can. |
| **An address that was not verified could sign in** | The user info's `email` was laid over the ID token's `email_verified`. | Only the same claims can verify an address. |
| Some could not sign in at all | `"email_verified": "true"`, a single group outside a list, capitals, or a verification only in the user info. | All are read. |
| `--oidc-issuer http://…`, and `--etcd http://…` with `--etcd-ca`, ran without TLS | Nothing checked, and etcd's client ignores the files. | Both are refused; the first not on loopback. |
| An untrusted certificate of etcd was only "context deadline exceeded" | etcd's client drops gRPC's reason. | The reason is kept. |
| One branch could fill the audit log, and the limits on handshakes did not slow it | Every renewal was recorded and freed its slot. | A repeat within a minute is treated as a stranger's. |
| **A cache whose format changed was dropped, and headquarters saw nothing** | Skipping lines counted as keeping up. | `not_fed` after 100 bad lines in a row. |
| A client could keep its requests out of Varnish's counts | A quotation mark in its user name spoiled the line. | The format allows for it. |
| The guide's first answer had no hit ratio, and never would have | The shipper's first run read lines from before the format was set. | The guide sets the format first, and moves old logs away. |

Smaller ones: the guide set `TREETOP_DROP_QUERY` for nginx alone, and after the shipper had started. Its container could not read its own `/etc/treetop`. The package lacked `procps`, for a reload.
A token whose `--out` could not be written still took its name. Each scrape of `/metrics/standing` was audited as a question. The doctor passed a `coordinator.pem` that cannot sign.

[Entry 127](../decisions/fleet/127-a-branch-that-is-not-fed.md) had left out a run of bad lines, because a port scan at a closed shop is one. But a scan's lines have an error status, whatever their request, and errors are
not counted anyway. They are now understood as errors, so what remains in a run are requests that were served and lost.

| To let a join be repeated | Against |
| --- | --- |
| Keep the key's file for good | It leaves a second copy of the key. |
| After a refusal, try the bundle's key | The first try puts a false theft in the audit log. |
| Derive the key from a seed on the machine | Clones of one image could share an invitation. |
| **Name the invitation in the bundle** | One more optional block. |

## What held

| Trial | Outcome |
| --- | --- |
| The guide's own commands, from `apt install` to an exact answer over nginx, Varnish and Squid | 58 s, typed by a script, with the caches installed beforehand |
| Steady traffic through panics, two forced log rotations, a power cut, full disks, a stopped shipper and `rotate --stolen` | The counts equalled the logs' whole lines in the right format: 20,315, 9,778 and 22,630 |
| A full disk, a changed format and a stopped shipper, one at each branch | All three were `not_fed` within 72 s, and cleared by themselves once mended |
| A stolen branch, a restore, a fourth branch, a coordinator and a branch in containers | As the guide says |
| From `dc36fe0`, set up by its own guide, to the package; then a rotation and a reboot | Nothing lost |
| Two machines racing for each of 2,400 invitations, while both coordinators and etcd are killed | One winner each: `go test ./internal/enrol -run Crowds -crowd 2400` |

## Still open

- A client that is served 20 million different URLs fills the branch, and the shipper waits until someone makes room. Headquarters is warned. Dropping the new keys would make exact answers short.
- A log file that vanishes unread is reported in the shipper's log and metrics, and not at headquarters.
- The arm64 binary has only printed its version, under emulation. No commercial sign-in provider has been tried.
