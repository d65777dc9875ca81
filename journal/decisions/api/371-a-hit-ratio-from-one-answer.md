# A hit ratio from one answer

**Problem.** The overview [divided two answers](109-what-the-overview-and-a-history-cost.md) over the branches where both had the same batches.
A colleague who opened Top misses renewed one of the two kept answers, and the ratio became "unknown".

| Option | Why not, or why |
| --- | --- |
| Ask both again when they differ | Every console would ask afresh, and two questions still need not share a snapshot. |
| Branches send the sum of each `also` counter | It changes the protocol, and every question with `also` would make branches summarize more tables. |
| **One more question: requests at depth 1, k = 100, also misses** | Chosen. There is one row for each host, so the rows hold nearly all traffic. |

Only the last was built, and its cost to the branches was not measured. It is a question of the same kind as Top directories, and the two lists no longer carry a source for each branch.
Requests in no row could be hits or misses, so the console shows a range if they are over 0.05%, and "unknown" if they are half.

At first an answer lost all its ratios when any branch had a gap. Among 2,400 branches one always will, and every alert on a ratio would have ended in silence.
Such a branch now counts in `answered` with what it has, and the ratio is marked with ≈.
