# A second reading of the coordinator's tests

The fixes of bugs [17](../bugs/fleet/017-cut-off-from-etcd.md), [100](../bugs/fleet/100-a-change-without-a-witness.md) and [165](../bugs/scheduling/165-a-late-refusal.md) changed some older tests.
Someone who had not written them compared each with what it had been.

| Test | The change | Verdict |
| --- | --- | --- |
| `late_news_test.go`, the cut with its branches | It allows an exact answer if the edit was reported as not confirmed. Then it confirms the edit, and asks again. | Right, since only a confirmed change is promised. But the second question ruled out just one exact answer, where any is wrong. **Tightened.** |
| `not_ready_test.go`, the old roster | Its edit must get "not confirmed". | As strict. The edit only sets the scene, and what is demanded of the question is the same. |
| `late_refusal_test.go` | It fills the pins first, and times 8 questions in place of 276, against the same limit. | It would have passed if none of the 8 had been refused. **Tightened:** one must be. It no longer shows that a whole burst is refused in time, which `lab check --crowds` does. |
| `no_witness_test.go` | The thief is offline at its revocation. | Right. The earlier case is mended, and has its own test. The marked one still fails. |
| `revocation_lasts_test.go` | It waits until the newcomer has loaded, and not until it shows its roster. | As strict. Either means that it has stored its file first, and it now rightly refuses to show that roster. |
| `admin_test.go` | The reply has `unwitnessed`. | Stricter. |
| `enrol/join_witnessed_test.go` | A helper function is split in two. | The same steps in the same order. |

`lab check` has a new excuse for a 503 while etcd and half of the branches have faults. That is the price of [bug 198](../bugs/fleet/198-no-answer-without-a-majority.md), and right.
But where it did not apply, an older excuse matched the same text, and needed only a fault of etcd and any earlier edit. **Tightened:** the new refusal is judged by its own rule alone.
It still counts a branch as away for any fault in the last 10 s, even one that only slows it.

The attack that went with this reading changed four of the new tests.

- The test of bug 195 lost its mark, and the one that demands the opposite of the only coordinator is now marked as bug 198.
- The test of every split now lets one witness deny the change, from four voters on.
- The test of a seat's age no longer asks whether a coordinator is alone, since nothing does.

## A third reading

Someone else again read those three, and three more.

| Test | Verdict |
| --- | --- |
| `TestTheOnlyCoordinatorAnswersWithoutEtcdAndWithoutItsBranches`, now marked | Right. Its steps and its demand are the same, and no coordinator can pass both it and the test of bug 195. |
| `roster.TestWitnessesThatConfirmMeetEveryMajority` | Stricter for safety: it has larger fleets, and a witness that denies. It still demands that exactly one side goes ahead, so it also fixes the price, one witness more. |
| `roster.TestASeatIsGivenUpBeforeItStopsBinding` | As strict. Only the check of a function that is gone has left it. |
| `ship.TestAHostHeaderChoosesNoKeyInVarnishsOwnFormat`, marked again | Right. It is word for word what it was at `789d2df`. |
| `ship.TestVarnishsOwnFormatIsWarnedOfAndKeepsItsHitRatio` | Right. The test that it replaces demanded the mend that was [undone](../bugs/shipper/034-varnish-keys.md). It checks the counts, the warning, its absence for sound lines, and the replay. |
| `late_news_test.go`, which allows `exact /b=1000 /a=1` | Right. That is the true answer on the confirmed roster. Every other exact answer still fails. |

The coordinator's other new tests were read for races, and run three times with the race detector, 30 at once on two cores. None failed.
Five could have, on a slower machine, and now wait first: four in `full_branch_test.go` asked before their branches were known to have connected, and `TestAcceptRosterNamesItsOwnVersionThoughAnEditFollows` wiped a disk before its witness was known to have the stamp.

`TestAWitnessThatHasYetToDialShowsThatTheRosterIsOld` never started its witness again, so no wait could have passed it. The witness now dials late, and the test has four ways to lose the change. The third is the old one.
