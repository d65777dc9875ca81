# 383: Breaking headquarters

A reader who had not written [the one store](../decisions/fleet/300-one-store.md) ran it as an operator would: one or three coordinators, three members of etcd 3.7.4,
and two to six branches, as real processes on one busy machine. Each branch took ten batches a second. Each coordinator was asked six times a second, and each exact answer
was held against the acknowledged batches and the confirmed roster. Most figures are from one run. A full disk was a file size limit of 0, and a hung one a named pipe.

## What broke

| Fault | What happened | Now |
| --- | --- | --- |
| One member of etcd is paused, even a follower | gRPC sent it every third call for 15 s, and each waited 5 s. All coordinators were unverified: 136 of 852 answers, with two pauses and a kill. | A read, or a write on the head or the marks, also goes to the next member after 0.1 s. The same story: 0 of 891. |
| A branch joins again, the backup from before is put back, and `accept-roster` is run | The replaced machine was counted in exact answers. The true one was refused, and `treetop branches` gave no warning. | Once the later machine has dialled, the replaced one is revoked in the store, even a vetoed one. Neither is counted, and the warning says to invite again. |
| A recovery deletes an offer that is half written | Its head landed later, and every `accept-roster` then failed on it: 6 of about 500 simulated runs. | An offer is named by a digest, counts only if whole, and is made whole again. |
| An empty etcd is vetoed, and no copy with a roster is left | The file was refused, and `accept-roster` failed for good: 1 of 600 simulated runs. | The recovery keeps only the version, and the file then applies. |
| An edit lands during a slow read of etcd | Questions that had gone ahead were unverified with no fault: 170 in five runs of the outside checker. | A question is admitted or refused after 0.1 s, and held in the queue until its read ends. The rule for late marks is gone. |
| A lone coordinator is paused over 10 s during a save | It blamed the store, and answered as unverified. | Its patience counts only the time that it runs. |
| The roster file is edited within 0.25 s of `accept-roster` | The next start ignored the edit. | The recovery notes the file before it replies. |

**Options that were not built.** To ask again after a late read would break the three rounds. To see whether the change touches the answer would still fail for an added branch.
To repeat every call to etcd is unsafe, since a write with no condition could land late. To keep all repeated calls would let large reads starve each other, so there are two at most.
Holding has a cost: a slow read and the rounds no longer overlap, and while etcd is down each question waits 0.2 s.

## What held

| Area | Tried |
| --- | --- |
| Lone | kill, pause, full and hung disk, empty folder, a backup that lacks nothing, one that lacks changes and then the newest; backups while unverified (taken) and outdated (refused) |
| One of three | kill, pause, cut from etcd, full disk, an old, copied or empty folder, a start without `--etcd` on its folder from before the move |
| etcd | leader killed, quorum lost, a member replaced, `etcdutl snapshot restore`, a wipe, a wipe of all with one backup left, a paused coordinator that missed the recovery |
| `accept-roster` | Each preview equalled the result, and took the newest copy, whichever coordinator was asked. |
| Changes | edits by file, SIGHUP and HTTP; revocations, invitations, joins; `pki renew`; 14 rotations with a branch away. `coordinator.pem` has none of the former keys. |
| Moves | to etcd with a kill 0.2 s into the start; leaving etcd; a forgotten coordinator beside it |
| Upgrades from `bae4d86b` | lone, killed five times; back to the old build and forward; with a rotation and a write-off in its past; rolling with kills and edits; with dead coordinators |
| 429 | 200 first-time questions with etcd cut for 2 s, or a member paused: the latest came after 0.1 s |
| Random faults | 200 s each, lone and with three: no wrong exact answer, and nobody was needed |
| The outside checker, after the mends | Three runs of 4 minutes on new seeds, two with three coordinators: 352 faults, 5,868 answers, nothing broken |
| First steps | the README's fleet, with the install guide's HTTPS, tokens and invitation. The package and systemd were not tried. |

## Left as it is

- Two coordinators without etcd answered at `bae4d86b`, whose manual forbade them. After an upgrade they work until the first change, and new ones stop each other at once.
- A damaged `fleet.db` stops a start even with etcd, since it may be a lone store that is moving. The message says to move it away.
- A branch whose coordinator is killed between its handshake and its admission dials again only after 20 s.
- A store that is lost twice forgets its first write-off, so a branch on an old disk can call for a third `accept-roster`. To write off histories unseen would hide confirmed changes.
- The machine that a lost join replaced counts until the later one has dialled once, which it cannot do after a rotation.
- The store does not know when a join was made, but only when its invitation was. So if a machine whose join was lost still dials after another has joined,
  a further invitation for that branch revokes the machine on record before it is used. That fails closed, and the join mends it.
- Rotations before the upgrade kept no keys (297, 407). `TestASealFromAfterARotationThatKeptNoKeyLooksLikeAStrangers` shows that the seal has the bytes of a forged one.
  That twin covers what reaches the coordinator, and not the branch's own bundle. `bae4d86b` could be shown such a stamp across 16 rotations.

## Second reading of the replaced tests

All removed tests were listed by name, and the changed bodies were read for the fleets' tests, the link, the PKI, joins and deeds. Those of seats, votes and merges went with their subject.
The lab's judge and the mutation patterns were not read. These had no equal, and are back:

- a log that hangs holds nothing up;
- an invitation that is made after a loss replaces the earlier one;
- an edit at a new coordinator waits for the branches;
- 545, and 546 with a new folder and an old certificate. Both had been put under the second limit, and both still pass;
- the identity that a lost join replaced is refused before the next join.

567, and 521 and 546 with a young certificate, had no twin of their own, and now have. The limit for a 429 while etcd stalls is 1 s, where it was 1.9 s.

Of the outside checker's new allowances, one was not decided anywhere: a 503 from `accept-loss` while etcd is away. It was removed, and another was narrowed.

## Second reading of the mends

**The lost join** was remembered only in memory, so after a restart the replaced machine counted again. It is now stored as the revocation that the join had made.

**The hold** showed no wrong answer, leak, hang or fourth round. A job that started during a hold never serves the held question, which is asked anew.
The scheduler had no test of it, and now has three. Two costs were left. A held job counts in the backlog of those behind it, since otherwise a crowd that is
released one by one would start all at once. And of several alike questions that one read releases, the later ones may need a job of their own.

**The changed tests** are as strict as before, but for two that were tightened. A slow read must also bring the disk that another coordinator has counted.
And the questions behind an edit must be exact and name the new roster, where it was enough not to name the old one.
