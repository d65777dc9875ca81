# Bug 2900: a refused shipper's log was left out of exact totals

**How it showed.** A second log had 7 requests beside the first one's 5. Its shipper was refused for a clash of `--name`, an unknown counter, or the first one's `--data`. The total stayed exact with 5, and only the clash gave `not_fed`. The clash's advice, another `--name`, was then refused by the outbox, which had read the lines already.

**Found by** a model testing disks ([check 2904](../../checks/2904-disks-outboxes-and-imports.md)), from what [decision 2700](../../decisions/shipper/2700-a-shipper-that-waits-for-a-flag.md) had left.

**Fix.** One function reports every error that only a person can mend as a wait, in place of three that reported some. The shipper still ends: to run on would store batches under the wrong counters.
No wait is reported by a second start for a log that is being shipped, or by a stray at a branch that has its own shipper.

A wait must end when the log is shipped, perhaps under another name:

| Option | Outcome |
| --- | --- |
| The branch ends the waits of any feed with the same sender | Not built. A sender is the hash of a path, which two machines' logs can share, so one could end the other's wait |
| An outbox that has sent nothing takes the new name, and ends the old one's wait once it has caught up | Chosen. It also keeps the lines that a spool has freed |

A later run with `--once` used to retire a feed that had waited. It now keeps one that has ever caught up, or a typo would make the branch forget a stopped shipper.

**Tests.** Those in `test/e2e/shipper_refusals_test.go`.

**What is left.** A new `--name` with a new `--data` needs `retire-feed` for the old name, as the message says. A shipper that the branch does not hear, being down or refusing its token, leaves no mark until it is started again.
