# Bug 1501: the judges demanded less than is promised

**How it showed.** CI's checks on real nodes never met the tail, slabs or a census, and could pass without one `certain` row. The lab's judge waived the bounds of groups for every counter but `requests`, and those of a branch that had ever had a fault of its disk or clock in all but the very window that it had answered. It set no limit on the end of an earlier window, and its rules on `compare` had met no lie.

**Found by** a model reading the judges' waivers.

**Cause.** The fleets were small, and the waivers were wider than the failures that they followed.

**Fix.** Groups are waived only for `bytes_saved`, whose sums do pass 2^50. A troubled branch is held to every part of a window that it has answered. An earlier window must end at the next kept edge. The short run must exercise `certain` and `behind`. The shipping judge reads `certain`, and its fleet has a restored branch with a tail. Only the site with two caches gets `--apart-from`.

**Test.** `check.TestJudge` and `TestJudgeOfComparisons` have the lies. `check.TestAFleetWithKeysOnDiskKeepsItsPromises` has the tail under faults. `e2e.TestAnswersAreTrueWithACensusAndSlabs` recounts the answers of 104 branches, also while two are away and after their return. Each of those two, and the shipping test, passed with five seeds under the race detector. Eight new records exercised `certain` 34 to 78 times each, and pass the stricter judge.

**What failed.** `lab check` on 36 branches with a tail would meet slabs under every fault, but takes seven minutes of CPU. At a load of about 80 on 32 cores, three of seven runs broke the timed trials of `three-rounds`, and no other rule. In the one that was studied, the time lay within the rounds that the answer owned to. So it is not in CI.
