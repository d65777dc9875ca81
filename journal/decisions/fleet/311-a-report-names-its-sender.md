# 311: A report names its sender

**The problem.** A coordinator that lacked a revocation went on reading the thief, and those reports later bounded the missing branch (bug 566). The old cure voided a branch's reports if it had been heard after the time of the revocation. That rested on two clocks, a grace of 2 s, and a file that listed who had been heard.

**Options.**

- Void all of a branch's reports whenever one of its certificates is revoked. A revocation need not name a branch, and a thief can claim any generation, so this still needs the list of who was heard.
- Purge the reports at the moment of the revocation. Reports are held in six places and in files, and one that is on its way escapes.
- Put a digest of the serial number in each report's `Source`, and have the proof refuse it while that is revoked.

We built only the third. It costs 8 bytes a report, needs no clock, and is checked in `Question.Admits`, beside the rule for accepted losses. The scheduler uses the same rule to choose among reports, so that a thief's high seq cannot hide the new machine's.

Saved views of `bae4d86b` have no sender. They stand only while the fleet has no revocation at all. Otherwise a branch that is away during the upgrade is unbounded until it returns.

**What it costs.** A revoked branch has no bound, even from before the theft. A theft comes before its revocation, so those reports deserve no trust either.

**The deed stays.** Without it, a coordinator with etcd and a dead disk could give only unverified answers. If etcd loses a void deed just as that coordinator is killed, all that survives has the bytes of a run without the answer. `engine`'s twin test shows that.
