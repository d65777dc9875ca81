# 2720: Naming what was written off

**The problem.** A shop's disk died with no backup, and its loss was accepted. A key with 1,011 requests was then `exact` at 11, and no field named the shop. An accepted gap left no trace either.
A window from before the loss said "Counting had not begun", and the `all` row of `traffic` had no `≥`. A model that played an operator found these.

**Where the times are kept.**

| Option | Verdict |
| --- | --- |
| With each snapshot's coverage | A branch that is away may have no snapshot in the answer, since the acceptance voids its reports. Saved heads would need a new field too. |
| In the mark's coverage, which the newest replaces | A second dead disk forgets the first. If the third gets a full replay of the second, it has written nothing off. |
| Tell each new disk of the earlier losses | It needs a rule for the first disk coming back whole, and would change which windows are exact. |
| In the mark, as a union that nothing forgives | Chosen. Marks already reach every coordinator before its next answer, and are saved before an acceptance returns. |

Each reply has the branch's own periods, at most 8. A branch with none sends nothing more. Losses that were accepted before the upgrade are named as soon as the branch is upgraded.

**Which answers name it.** One without a window does, until the retention has passed the loss. One with a window does if a period touches it.
The mark joins periods beyond 8, which alone would name sound hours between gaps. But a disk that is older than a window knows all its losses in it, and is then listed as missing. So the mark is consulted only for branches that are missing, or have no batch from before the window.

**`late_start` still counts a dead disk.** We first meant to leave it out. But the field promises to own to every branch with no batch before the window, and both judges hold it to that.
So `late_start.written_off` says how many of them are such, `examples` leaves them out, and no output says that they had not begun. Bounds in JSON are unchanged too, since they speak of the snapshots. Tables show `≥`.

**Costs.** A branch whose first disk comes back whole after an acceptance stays named.

**A record of their own.** The periods were first an optional field of the packed mark. A coordinator of `e805e1da` on the same etcd cannot unpack that, so a rolling upgrade could have stopped it.
They are now in one more record for each shard, which it neither reads nor deletes.

**Tests.** `test/e2e/disks_written_off_test.go`.
