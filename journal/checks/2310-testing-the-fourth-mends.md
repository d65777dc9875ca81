# 2310: Testing `ad8d2e65` and the mends since

Seven models that had written none of the code tried to break it, on real processes. A find is a script that failed repeatedly while its control passed.

| Part | Losses | Wrong answers | Others | Of those, caused by a mend since `ad8d2e65` |
| --- | --- | --- | --- | --- |
| The core, with records held against the promises | | 2 | | |
| Clients and connectors | 6 | 3 | 6 | |
| The operator's tools | | 2 | 3 | |
| The new mends of headquarters, the store and time | | 2 | 3 | 4 |
| Those of logs and imports | 2 | 2 | 3 | 6 |
| Those of the spool's set-up | 1 | 2 | 5 | 7 |
| The later mends | 1 | 1 | 3 | 3 |
| All 47 | 10 | 14 | 23 | 20 |

[Check 1953](1953-testing-the-third-mends.md) had 80. `4b159d91` has all 22 finds of the first three rows. Each find is mended or an open bug, but for two that got only better advice (2231): a folder that the keeper may not list is still a gap, and a secret file that includes others is still refused.

The core's record had 970 faults, 65,130 acknowledgements and 56,552 answers or points of histories, with one coordinator and with three. No exact answer was wrong. `make demo`, `go install`, `make dist` and the amd64 package worked from a fresh clone.

No tester has tried 2010, 2011, 2120 to 2123, 2130, 2131, 2154, 2162, 2163, 2225 to 2231, 2240 to 2243, 2281, or the last mends of 2105 and 2260. 1268, 1313, 1611 and 2150 were only read.

## Second readings

| Changed test | Outcome |
| --- | --- |
| The judge's waiver for wrong clocks | It is gone. |
| `window-bounded` after a loss that was learned late (2153) | It allows more, and just what P30 does. |
| `windows` for a missing branch under a retention (2151) | Weaker than P34: it allows some hours at which nobody heard the branch. |
| `healthy` after a link fell below 128 Kb/s (2155) | It allows 30 s, where it allowed 10. P60 allows two minutes. |
| The test of 1904 | It had lost its first form, which still fails. That is back, as bug 2063. |
| A new subtest of 1902 | Its demands are the same, but it is now expected to fail (2122). |
| `weighTrails`, and two tests of code that was removed | They are as strict for what remains. |

## Cost

The parser's benchmarks ran in turns, three times each, at `ad8d2e65` and after the fix of 2130. The medians of `BenchmarkNginxFormat` rose by 10% for a known format and 6% for an unknown one. Those of `BenchmarkRecords` rose by at most 3%.

The everyday benchmark ran in turns, with the command of [1071](1071-what-the-mends-cost.md). All 907 answers of each run were right. The emulator lagged in the third pair.
The 6% that 1953 saw on the p99 did not repeat.

| | `4b159d91` | `29bac9d3` |
| --- | --- | --- |
| Median, s | 0.693, 0.698, 0.723 | 0.706, 0.709, 0.709 |
| p99, s | 2.38, 2.52, 2.55 | 2.54, 2.42, 2.38 |
| The coordinator's MB | 455, 518, 742 | 520, 585, 693 |
| Its cores | 0.31, 0.32, 0.37 | 0.36, 0.31, 0.37 |

## Leads that nobody followed

- The judge would pass an exact rise whose open window outlasted the earlier one, so only the tests of 1858 hold that.
- Two shippers of equal logs that start together may both refuse, or swap and count a backlog twice.
- An nginx with no proxy module would refuse our `proxy_no_cache`.
- Four random runs ended with a branch locked out after a lost store. Their script skipped the runbook's new invitation.
- Of 120 odd requests to Varnish with long URLs, only 102 became keys, at `4b159d91` too.
