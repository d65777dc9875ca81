# Results, checks of the promises, and reviews

| | Subject | Superseded |
| --- | --- | --- |
| [73](073-the-full-fleet.md) | The full fleet of 12 billion counters: all up, with 1% failing, and three disasters. | |
| [75](075-comparing.md) | Comparing fairly with ClickHouse and the one-round method. | |
| [230](230-results-of-the-first-design.md) | The first design at full size, and against TPUT, ClickHouse and the one-round method. | |
| [82](082-the-baseline.md) | The first design on every kind of traffic and fault, and the five worst cases. | by [144](144-old-against-new-on-unkind-links.md) |
| [83](083-old-against-new.md) | The first design against the second, in turn, and where the second is worse. Real counts. | by [144](144-old-against-new-on-unkind-links.md) |
| [144](144-old-against-new-on-unkind-links.md) | Old against new, three times each: the same medians and longer worst waits on fixed links; 96.9 to 99.87% exact on unkind ones, from under a third. | by [203](203-old-against-new-again.md) |
| [203](203-old-against-new-again.md) | Old against new again: plain questions are no slower, and a rush still loses some. | |
| [204](204-what-real-hosts-still-miss.md) | What real hosts still miss, what is known of each miss, and what to try next. | |
| [60](060-checking-from-outside.md) | Checking the promises from receipts and answers alone. | |
| [61](061-counting-rounds-from-outside.md) | Counting rounds without asking the coordinator. | |
| [62](062-planted-bugs.md) | Planted bugs, to show that the check can fail. | |
| [63](063-what-the-check-found.md) | The check's runs, and every bug that it found. | |
| [68](068-checking-the-new-design.md) | Checking the new planner, scheduler and links under crowds: three checks, the defects that they found, and the tests that had been loosened. | |
| [150](150-checking-the-new-questions.md) | Checking filters, groups, histories, sources and standing questions, and two planted bugs that were missed at first. | |
| [151](151-the-fourth-check.md) | The fourth check: every run, six defects, four mistakes of the check and the lab, and what is open. | |
| [152](152-auditing-the-tests.md) | The fifth check: an audit of the tests, and what the check did not see. | |
| [251](251-the-sixth-check.md) | The check once more: no wrong answer, late refusals on starved cores, and one planted bug that never struck. | |
| [252](252-the-seventh-check.md) | The check of the fixes to the known bugs, mostly by the separate checker, and an upgrade from `368bc46`. | |
| [253](253-reading-the-replaced-tests.md) | A second reading of the tests that those fixes replaced. | |
| [254](254-what-the-fixes-cost.md) | What those fixes cost in speed. | |
| [255](255-the-eighth-check.md) | The check of the fixes to what was left, with splits from etcd, full branches and the shipper. | |
| [256](256-a-second-reading-of-the-store-tests.md) | A second reading of the store's tests that those fixes changed. | |
| [257](257-a-second-reading-of-the-coordinator-tests.md) | The same for the coordinator's. | |
| [258](258-the-suspicions.md) | What became of each thing that was suspected at `368bc46`. | |
| [259](259-the-ninth-check.md) | The check of the fixes to what testers found. | |
| [260](260-sequences-in-the-check.md) | Five sequences with which the lab's check finds lost rosters, marks and batches, and what it still lacks. | |
| [261](261-the-tenth-check.md) | The tenth check, and what its testers found. | |
| [262](262-one-batch-too-many.md) | A batch that no recorded client had sent, and where it probably came from. | |
| [263](263-the-eleventh-check.md) | The eleventh check, and what its testers found. | |
| [264](264-the-twelfth-check.md) | The last check, and the ideas that are left. | |
| [16](016-whole-lives.md) | A thousand simulated branch-years, and what they found. | |
| [34](034-a-rogue-branch.md) | A branch that lies at random, and what it takes to make it find anything. | |
| [80](080-from-outside.md) | What broke when the program was driven through its public names only. | |
| [17](017-breaking-the-store.md) | Breaking the store on purpose, to see what its tests miss. | |
| [64](064-reviewing-the-store.md) | A review of the store, outlines that held up reads, and windows that do not fit in memory. | |
| [65](065-breaking-the-marks.md) | Breaking the marks and the border in 90 small ways, and the tests that this called for. | |
| [66](066-reviewing-time-and-the-border.md) | A review of time, counting and the border: seven defects, and the tests that had been loosened. | |
| [69](069-reviewing-the-links-own-packets.md) | Reviewing the link's own packets: slow links taken for a full port, floods that one branch could draw, and three tests that failed now and then. | |
| [108](108-breaking-the-new-questions.md) | Breaking the new questions: an accepted loss that came back, zeros from before the counting, and ratios that one absent branch took away. | |
| [128](128-breaking-the-roll-out.md) | Following the guide under systemd, and reviewing joining, rotating and signing in: what broke, and what held. | |
| [155](155-the-44-known-defects.md) | The 44 tests that failed at `4c62676`, and where each is now. | |
| [156](156-tests-that-were-loosened.md) | Every test that changed in the rewriting: what was put back, and the four defects that this found. | |
| [157](157-breaking-the-scheduler.md) | Breaking the new scheduler: what a fresh reading found, and what is left. | |
| [160](160-breaking-the-store.md) | A fresh reading of format 4: seven defects, none of them a lost update or a wrong count, and what held. | |
| [161](161-breaking-the-links.md) | Strangers, renewals, one certificate and IPv6 alone against the new links: twelve defects, and what held. | |
| [162](162-breaking-the-last-changes.md) | A fresh reading of names, followers, windows read ahead and the full branch: a wrong exact answer, eleven lesser defects, and two that are left. | |
| [235](235-breaking-the-mend-of-losses.md) | A fresh reading of accepted losses and the full branch: a wrong exact answer, and lesser defects. | |
| [245](245-breaking-the-packed-reports.md) | A fresh reading of the proof, the packed reports and the scheduler: no wrong answer, and four other defects. | |
| [246](246-breaking-the-edges.md) | A fresh reading of logs, listeners, etcd and the console: false hit ratios, a lost roster and a security hole. | |
| [380](380-breaking-the-parser.md) | Other forms of logs and of traffic: a host that clients could move, and fetched bytes among the savings. | |
| [381](381-the-thirteenth-check.md) | The one store, the note and the shipper, from outside: eight findings. | |
| [382](382-breaking-times-and-gaps.md) | Times, gaps and imports under load: doubled lines, wrong exact windows, and windows that were needlessly incomplete. | |
| [383](383-breaking-headquarters.md) | The one store on real processes: a silent member of etcd, a lost join, a half offer and slow reads. | |
| [384](384-breaking-the-shipper.md) | Packages, rotations and damage on real caches: a refused reload, a move taken back, a deleted spool and late writers. | |
| [385](385-breaking-the-repair.md) | Lost, old and restored disks on real processes: a note that proved too much or too little, and repairs that never ended. | |
| [386](386-a-newcomer-reads-the-manual.md) | The manual's recipes on a small fleet, and what the pages lacked. | |
| [831](831-a-shorter-manual.md) | A second newcomer follows the manual, and cuts what it said twice. | |
| [391](391-the-changelog-to-bae4d86b.md) | Every change from `dc36fe0` to `bae4d86b`, with its upgrade step. | |
| [392](392-the-promises-at-bae4d86b.md) | The twelve checks in one table, and the evidence for each promise. | |
| [393](393-the-known-issues-at-bae4d86b.md) | The 62 bugs that were open then, in full. | |
| [830](830-what-became-of-the-known-bugs.md) | What the redesigns made of 52 of those bugs, and which test shows it. Four remain, in whole or in part. | |
| [394](394-results-of-the-second-design.md) | Waits and costs on 16 hosts, each beside its target of the time. | |
| [395](395-what-the-redesigns-cost-a-question.md) | One store and a synced note cost a question nothing that we can measure. | |
| [415](415-the-everyday-benchmark-old-against-new.md) | The everyday benchmark against the release: none refused, a p99 of 2.4 to 6.8 s, and more CPU at the branches. | |
| [413](413-breaking-the-pieces.md) | Composed bounds and the top of those that answered, against a recount: a full branch with a gap had false totals. Six replaced tests are tightened. | |
| [410](410-the-fourteenth-check.md) | Short names, partial answers, traffic and the tail, from outside: an honest branch blamed, and three lesser faults. | |
| [411](411-breaking-the-tail.md) | The tail on real processes: no wrong row or lost update, but a sampled sum that passed for exact, and a flood that held up new keys. | |
| [412](412-breaking-the-short-messages.md) | Short names, shorthand and the new queue, read, recounted and held against the old build: no wrong answer, and two mends. | |
| [713](713-second-reading.md) | The tests that changed with format 8, read again: five are tightened, and three stay less strict. | |
| [712](712-breaking-the-census.md) | The census, cells, runners-up, squeezed keys and rises, read and recounted: no wrong answer, but long waits for a restarted branch on a very slow link. | |
| [711](711-breaking-sparse-counters.md) | Format 8, stored sums and upgrades against a recount: no wrong count, but two restores that upset the settings. | |
| [710](710-the-fifteenth-check.md) | Paths, rises, errors, settings and a census, from outside: no loss or wrong answer. A second reading of the exceptions to P30. | |
| [692](692-the-whole-fleet.md) | 2,400 branches of 5M counters: nothing lost, but two cores refuse a ninth of the questions. | |
| [714](714-the-everyday-benchmark-again.md) | The everyday benchmark against `fa30eee2`: the p99 is unmoved at 2.2 to 2.6 s, and branches take 14 to 27% less CPU. | |
| [783](783-the-whole-fleet-again.md) | The whole fleet twice more: the target is still missed, now in rushes, and eight cores do not help. | |
| [784](784-ten-thousand-branches.md) | What limits 10,000 branches with 400 operators, and the simulation's new costs. | |
| [791](791-the-everyday-benchmark-against-the-release.md) | `81d624b2` against the release: none refused and a p99 of 2.3 to 2.7 s, but the hard seed is worse. | |
| [792](792-one-branch-at-410c2c12.md) | One branch's costs at 5 and 100 million keys, as the manual gave them then. | |
| [794](794-a-fresh-clone.md) | The demo, the README's recipe, the package and the console, as a new user meets them. | |
| [810](810-breaking-the-speed-work.md) | The speed work since `410c2c12`, read and run: no wrong answer seen, but a race that could give one, and bounds lost after a late request. A second reading of the tests. | |
| [790](790-against-others.md) | Against ClickHouse, TPUT and the baseline, singly and under load, and a setting of ours that had slowed ClickHouse. | |
| [820](820-the-sixteenth-check.md) | The speed work, from outside: no loss or wrong answer, two mends to the bounds of missing branches, and one open fault. | |
| [1070](1070-testing-the-mends.md) | The mends since `4b159d91`: 32 new bugs, half of them caused by a mend, and the second readings. | |
| [1071](1071-what-the-mends-cost.md) | The mends against `4b159d91` on the everyday benchmark: questions take as long, and loading 6% longer. | |
| [1350](1350-outcomes-fleet.md) | What became of each lead on headquarters and upgrades. | |
| [1270](1270-outcomes-logs.md) | What became of each lead on logs, spools and imports. | |
| [1300](1300-outcomes-caches.md) | What became of each lead on the caches' logs and settings. | |
| [1400](1400-outcomes-stalls.md) | What became of each lead on stalls, crashes, missing bounds and links. | |
| [1213](1213-outcomes-disks.md) | What became of the leads on a branch's disk. | |
| [1505](1505-outcomes-judges.md) | What became of each waiver in the tests, and of each contradiction in the documents. | |
| [1558](1558-testing-the-second-mends.md) | Seven models found 62 bugs, of which mends had caused 24. | |
| [1851](1851-outcomes-outputs.md) | What became of each lead on outputs and clients. | |
| [1905](1905-the-old-cases.md) | The old tests of the bugs that were closed by name found five faults. | |
| [1953](1953-testing-the-third-mends.md) | Nine models found 80 bugs, of which mends had caused 38. | |
| [2003](2003-a-move-that-needs-no-refusal.md) | The story `move-new-first` demands a refusal that is no longer needed. | |
| [2156](2156-second-readings-and-failing-seeds.md) | Three of five changed tests were weaker. The lab's failing seeds showed two bugs of the system and three of the judge. | |
| [2165](2165-six-leads.md) | Of six leads, five were bugs, and two of those are fixed. | |
| [2310](2310-testing-the-fourth-mends.md) | Seven models found 47 bugs, of which mends had caused 20. | |
| [2401](2401-many-more-draws.md) | The tests that draw fresh randomness, with many more draws. One bug, in the planner. | |
| [2510](2510-testing-the-last-mends.md) | Seven models found 39 bugs, of which mends had caused 7. The last check of the promises saw no loss or wrong answer. | |
| [2820](2820-testing-layouts-and-waits.md) | A model tested how logs are read, with seven real servers. Six bugs, of which one stays open. | |
| [2842](2842-answers-and-headquarters.md) | Answers, the console and the coordinator: no false exact answer, and five lesser faults, all mended. | |
| [2865](2865-breaking-nginxs-module.md) | A model tried to break nginx's module and its packages, and found five bugs. | |
| [2880](2880-testing-the-spools-of-squid-and-varnish.md) | The spools of Squid and Varnish under systemd. Six bugs, of which five are fixed. | |
| [2904](2904-disks-outboxes-and-imports.md) | Disks, outboxes and imports in 0.3.0. Four bugs, of which three gave wrong answers. | |
| [2767](2767-what-the-new-witnesses-cost-a-rush.md) | What the fixes of 0.3.0 cost a rush | |
| [2943](2943-which-limits-have-a-witness.md) | Which limits have a witness. Three had one, and are fixed. | |
| [2972](2972-trying-the-last-fixes.md) | The last fixes of 0.3.0, tried by another model. Two bugs, and no wrong answer. | |
| [2960](2960-the-promises-of-0.3.0.md) | The promises of 0.3.0 under faults, and through an upgrade. No loss or wrong figure; `removed` could come from the wrong roster. | |
| [3220](3220-the-promises-with-a-standby.md) | The promises with a standby, rough values and TCP | |
| [3162](3162-where-the-time-goes.md) | Where the time goes in a rush | |
| [3401](3401-where-the-time-goes-on-the-whole-fleet.md) | Where the time goes on the whole fleet | |
| [3584](3584-a-soak-of-the-tests.md) | A soak of the tests | |
| [3622](3622-the-slow-successor.md) | The slow successor was short of processors | |
| [3644](3644-months-as-a-new-user-tries-them.md) | Months, as a new user tries them | |
| [3600](3600-the-promises-with-overlapping-rounds.md) | The promises with overlapping rounds, closures and reports | |
| [3404](3404-the-whole-fleet-on-twice-the-hosts.md) | The whole fleet on twice the hosts | |
| [3405](3405-the-rush-on-blind-seeds.md) | The rush on blind seeds | |
| [3780](3780-a-second-reading-of-changed-tests.md) | A second reading of changed tests | |
| [3781](3781-a-shorter-manual-for-developers.md) | A shorter manual for developers | |
| [3770](3770-the-manual-as-a-new-user.md) | The manual, rewritten and followed as a new user | |
| [3832](3832-the-outside-cases-of-losses.md) | The outside cases of losses and wrong answers | |
| [3850](3850-records-over-http-and-four-formats.md) | Records over HTTP and four stock formats, as a user breaks them | |
| [3701](3701-against-a-recent-clickhouse.md) | Against ClickHouse 26.7, TPUT and the baseline. | |
| [3881](3881-one-shop-away-as-a-new-user.md) | One shop away, as a new user sees it. | |
| [3703](3703-the-whole-fleet-on-a-new-seed.md) | The whole fleet on a new seed. | |
| [3920](3920-trying-to-break-the-tiers.md) | Trying to break the tiers of a roof. | |
| [3860](3860-the-promises-at-the-last-commit.md) | The promises at the last commit, with power cuts, personal data and zones | |
| [3704](3704-the-rush-at-the-rounds-end.md) | The rush on stand-ins: all up, 1% away, on TCP, through a kill, and at 9,600. | |
| [4203](4203-the-check-follows-shops.md) | The check follows shops and their administrators |  |
| [4280](4280-the-rush-after-the-first-fixes.md) | The rush after the first fixes of 0.4.0 |  |
| [4281](4281-failures-under-load.md) | Failures of the full test run on a loaded machine |  |
| [4282](4282-what-broke-in-0.1.0.md) | What broke in 0.1.0 |  |
| [5201](5201-the-whole-fleet-with-quick-first-reads.md) | The whole fleet with quick first reads |  |
| [5202](5202-the-takeover-on-two-cores.md) | The takeover on two cores |  |
| [5203](5203-a-second-reading-of-the-speed-works-tests.md) | A second reading of the speed work's tests |  |
