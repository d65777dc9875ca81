# 2904: disks, outboxes and imports in 0.3.0

A model that wrote none of it ran about 65 histories with real processes, at one branch, and held each answer against the lines and batches that it had written.
It found bugs [2900](../bugs/shipper/2900-a-refused-shippers-log-was-left-out.md), [2901](../bugs/shipper/2901-a-lost-import-and-a-new-shipper.md), [2902](../bugs/shipper/2902-a-copy-that-starts-among-equal-lines.md) and [2903](../bugs/shipper/2903-a-disk-that-is-lost-during-a-wait.md).

## What held

| History | Outcome |
| --- | --- |
| Branch, shippers and coordinator of `e805e1da` upgraded in four orders, with a restore, a wipe or a lost note after each step, and shippers taken back | Exact, with nothing written off |
| An upgrade in mid-replay; folders and notes rolled back to copies of either release | Behind, and exact after the replay |
| Replays with the same ids, with none, and with others | Exact, exact, and behind |
| Three logs that name one another in a ring, replayed in two orders | Exact |
| A file of digests deleted or emptied under an old mark; a bit flipped in another block of it | Behind, as the manual says; exact. Backups succeed |
| A lost import with grown or compressed files, a damaged plan, or from the earlier release | Exact |

## What needs a person

A rerun of a lost import with only some of its files is a new import. A later run with all of them is then refused, and the branch is behind until `accept-loss`. To refuse the first would leave no way on when rotation has deleted a file, so the manual now says so.

## The replaced tests

They are as strict, and the twins of 1257, 2122 and 2063 have the same bytes. `test/shipping` gives `--no-new-producers` again only while no answer has counted the branch since, as the manual asks.
Two remainders have a witness that nothing asks. In 1608's, a branch that stayed up has seen the step, so its twin holds only if all are off. In 2263's, a coordinator's mark knows which branch had the producer.

## Not tried

Steps of a real clock, paused virtual machines, outboxes from before `e805e1da` outside their fixtures, and several coordinators. The code for the coordinator's steps was only read.
