# Tests that were loosened in the rewriting

## The problem

The store, the link, the scheduler, the plan, the shipper and the lab were rewritten at once, and many tests changed with them. A limit that is
moved to make a test pass looks, in a diff of 30,000 lines, just like one that is moved because the design has changed.

## How we looked

Every function in every test file was compared with its namesake at `4c62676`, wherever in the package it had moved, and so were the transcripts and the lists of mutations.
Fifty-eight tests had gone or been renamed. For each change we asked whether the behaviour is still promised. If so, the old limit or workload was put back and run.

A plain `git diff` was no use for this: it shows a test that has moved as one deleted and one new.

## Restored, and passing

| Test | What had changed | Now |
| --- | --- | --- |
| `TestAPollIsAFewDozenBytes` | 32 bytes had become 40. | 32 again when batches name every counter. A branch that must tell of a gap gets 38. The first poll of a connection, which also has the feeds, is not counted. |
| `TestWholeLives` | In the lives with nightly pauses, keys could be kept 120 days too long. Values were checked at one step in six. | Three days, and one step in four. 400 lives pass. With no days at all, 4 lives in 266 held one or two keys too many, all of them lives whose hour changes. |
| `TestABranchCannotDrawAFloodOfAnswers` | A count of packets had become the link's rate in bytes, which is no limit on a fast link. | `TestABranchOnAFastLinkCannotDrawAFloodOfPackets` counts them again. |
| `TestWorkAndTheShareAreToldFromASlowLink` | Its sixty short calls and its link of 8 Kb/s had gone. | Both are in `link/progress_test.go`. |
| `TestAReplyBeyondItsLimitFailsOnlyItsCall` | It no longer checked that nothing stays counted as unread. | `TestRepliesThatAreReadOrRefusedHoldNoMemory` |
| `TestOnlyAGenuinePacketOpensAndOnlyOnce` | "Only once" was no longer checked for awaited packets. | `TestAPacketIsTakenOnlyOnce` has all three types. |
| `TestAdmittedQuestionsTakeTurnsAtThePort` | Deleted. | All twelve must be exact. That only six are under way together was a rule of the old booking. |

## Restored, and failing

These four had hidden defects. The first three are mended, and have tests as strict, but for [the flood's own wait](157-breaking-the-scheduler.md#what-is-left).
The fourth is no longer promised.

| Test | What had changed | With the old workload |
| --- | --- | --- |
| `TestASlowUplinkIsKnownAtOnceAndKeepsItsShare` | Its load began after 4 s, not 2. | 55% of the link was taken. A load that began after 1 s took 80%. |
| `schedule/testdata/planning` | Floods of 30 had become 4 and 8. | Another asker waited 9 s, where it had been 3. |
| `schedule/testdata/deadlines`, `TestABranchThatOnlySaysItIsWorkingIsGivenUp` | A reply that only trickles cost 30 s, not 1.35, and the next question was not asked. | Every later question waited 30 s too. |
| `TestShortRepliesComeNoFasterThanThePortCarries` | Deleted. | Replies came 3.6 times as fast as the port carries. |

## Changed with the design

- **The store:** one budget for all memory, sparse increases and sampled scans are gone, with their tests and 56 mutations. The tests of what a reader sees remain.
- **The link:** the port is no longer measured from the links' losses, loss is no longer pooled, and there are no trains, slack or reset tokens. The roster's rate is never exceeded.
  The longest burst is shorter: it is 72 KB at 128 Kb/s, and its test asks for 70, where it asked for 80.
- **The scheduler:** nothing predicts when a reply is due, so the transcript `doubts` is gone, and a branch that has just been cut off costs 2.7 s, not 1.5.
- **The plan:** it no longer opens candidates in its second round, or keeps names waiting. The test against brute force on such data remains.
- **The lab:** tests of the old mix switch off the new dashboards and rushes, and so keep their workload.
