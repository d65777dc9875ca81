# Breaking the last changes

We read all that had changed since 368bc46 as someone who wanted it to fail. Each defect below had a failing test before it was mended.

## A wrong exact answer

A report's digest was said to cover the whole ids that a branch took for the names. It covered their second halves. That is enough against chance, but a rogue chooses its ids.
One claimed an id that differed from a key's in the last bit of the first half, and the id stayed among the view's names. Later, with every branch honest, those that had lost their
base took the key for that name. Its total was split between two ids, neither reached the cut, and the answer was exact without it. The fault is older than the salted names.

| To cover the ids | Verdict |
| --- | --- |
| add both halves, or any fixed hash of the id | the rogue can search for ids whose errors cancel in the sum |
| name only ids whose keys are known | a promise would rest on the plan |
| a fresh key in every request | 8 more bytes on a poll of 80, and the digest no longer depends on the content alone |
| **mix each id with its value** | one multiplication. A forged id would have to agree at values that the rogue does not know, and that differ by branch |

The last is not a cryptographic proof. The salt had a like fault: it was the question's start, which all of a dashboard's panels share, so one panel's second round gave away the next's.

## The others

| Where | Defect | Now |
| --- | --- | --- |
| following | A follower was admitted by its own backlog: `wait=5s` was answered after 17 s. | It is admitted by its leader's. |
| | It followed a job at the back of a greedy asker's queue: 17 s in place of 9. | It follows only a job ahead of it. |
| | A familiar question joined a follower, and waited 17 s with it. | Only followers of one leader share. |
| | It stayed urgent if its leader was withdrawn. | It is placed anew when its leader is over. |
| | A thousand with different waits were all admitted, and another asker was then refused. | They count against their asker's budget. |
| reading ahead | If it ended after the step, its reports replaced a poll's newer ones. | It is dropped. |
| | Its memory was not counted until the view's next question. | It is counted as it ends. |
| surveys | In a fleet of under 20, one branch that never said its link was tested stopped all surveys and standing views, so nothing bounded a missing branch. | A survey waits two minutes at most. |
| single ceilings | A verdict put all those of missing branches in a map: 130 bytes each, for every question in an outage. | Only those under peaks are summed. |
| a full branch | One that a few long keys had filled stayed full after they were forgotten, since a file was rewritten by its count of keys. | If the files fill the branch, their bytes count. |

Following now costs a little in a cold rush. In 200 simulated branches, seed 22 refused 15 of 1,215 questions where it had refused 12, and the worst familiar small one took 2.6 s
where it had taken 1.4 s. Seed 23, and seed 21 on 300 branches, refused as many as before.

## What is left

- `lab check --rogue --seed 1622` broke `behind`, through no act of the rogue. A branch was restored from a backup while the coordinator's disk was wiped, so both forgot its generation. A copy of its disk from
  before that then [outranked the mark](../../docs/internals/fleet-state.md), and was counted for a few seconds until a producer met a gap. 368bc46 does the same. A coordinator cannot tell this from an acceptance that it has missed,
  unless generations are times. That would rest a promise on clocks, and we did not build it.
- At the least memory, 256 MB, the first surveys hold over half of what one branch may. Each asker's jobs then run one at a time, and some waited 35 s where 368bc46 took 18 s. At 512 MB they do not.

## What held

Reading found no fault in single ceilings after differences, coarsening or saving, in the packing of names, the start on a full disk, the shared pass over the keys, or the link's tests and accounts.
Three simulations with 5 to 20% of the branches failing, one with a coordinator's restart and one at the least memory, checked 8,193 answers and found none wrong. `lab check --crowds --hour 12s --seed 1621` kept every promise, and so did seed 1623 with `--full` as well.
