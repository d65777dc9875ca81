# Sequences in the lab's check

`treetop lab check` already wiped, rolled back and restored nodes, and yet it did not find the bugs below in `368bc46`.
Random faults seldom come in the order that those bugs need. And where they did, the judge excused the result: it gave a coordinator 5 s to save or learn anything, and forgave whatever a lost store had held.

`--sequences` adds five short sequences, and takes those allowances away. `--only` can name each.

## The sequences

| Sequence | What happens | Bug | Breaches on `368bc46` | With a planted bug |
| --- | --- | --- | --- | --- |
| `lost-change`, with a lone coordinator | It confirms a roster, and restarts on an empty folder or on a copy from just before. | [5](../bugs/fleet/005-coordinator-with-an-old-disk.md) | `roster` 62 | It takes no notice of a witness: found. |
| `lost-change`, with etcd | The same happens to etcd, while the coordinator that confirmed the roster restarts. | [2](../bugs/fleet/002-etcd-lost-its-disk.md) | `roster` 62 | |
| `old-roster-file` | The roster file is edited and sent over HTTP. Another roster follows, and the coordinator restarts. | [4](../bugs/fleet/004-old-roster-file.md) | `roster` 65 | It takes any changed file for an edit: found. |
| `missed-change` | One coordinator is paused while another confirms a roster, and wakes to a question. | [17](../bugs/fleet/017-cut-off-from-etcd.md) | `roster` 5 | |
| `lost-mark` | A coordinator is killed just after an answer, and a branch's disk goes back to before that answer. The branch is asked before its producers return. | [18](../bugs/fleet/018-unsaved-mark.md) | `behind` 29 | It answers before its marks are saved: found. |
| `copy-back` | A branch takes batches while it is cut off, and its folder is replaced by a copy from before them. It too is asked before its producers return. | the fixed part of [20](../bugs/store/020-an-old-disk-counted-too-soon.md) | `behind` 149 | It takes a copy for its own folder: found. |

Each count is from one run of `treetop lab check --only SEQUENCE --branches 4 --links 20000kbps/40ms --faults 2 --answers 50 --seed 1 --binary OLD`, with `--coordinators 2` where etcd is needed. `036f43a` kept every promise in the same six runs.
The planted bugs are in `TestPlantedBugsAreFound`.

## The allowances that are gone

- A kill no longer excuses a coordinator for forgetting the mark of one of its answers.
- Every coordinator must go by a confirmed roster at once, unless the store has lost its disk.
- The coordinator that confirmed a roster must keep it when etcd loses its disk.
- A lone coordinator that has lost its disk may not go by an older roster in an answer that counts every branch, if the change was witnessed and no branch has had another disk since.
- A copy of a branch's folder may not be counted before it has all the batches of the producers that it knows.

With the first four put back, the judge passes the three records of `lost-change` and `missed-change` on `368bc46`, and finds 10 of the 29 breaches of `lost-mark`.

## Runs

All were of `036f43a`, with `--links 20000kbps/40ms`, on 32 shared cores with loads of 50 to 125. Each kept every promise.

| Runs | Seeds | Sequences played | Answers |
| --- | --- | --- | --- |
| 16 with only the sequences, 4 branches, and one or two coordinators | 4601 to 4608, 4611 to 4618 | 146 | 26,106 |
| 6 with `--sequences` among all other faults, 6 branches, and one or three coordinators | 4621 to 4623, 4631 to 4633 | 16 | 7,615 |

## What the check still lacks

- A run without a sequence keeps the old allowances, and each seed keeps its faults. `TestFleetKeepsItsPromises` is such a run.
- `TestFleetKeepsItsPromisesInEachSequence` plays each sequence only once, and without other faults. [Bug 561](../bugs/lab/561-trials-on-late-links.md) has its runs on a busy machine.
- The check makes no revocation, join, rotation, upgrade or move to etcd, and its rosters differ only in labels and rates. It fills no disk, damages no file, uses no lost batch number again, and runs no shipper. The bugs of those have only their own tests.
- `copy-back` is left out on a file system without times of birth, where bug 20 is open.
