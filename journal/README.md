# The journal

Each entry is one decision: the problem, the options and their numbers, what we chose, and what we guessed wrong.
An entry speaks of the code as it was then, sometimes in [words](../docs/glossary.md) that have since changed. [The documents](../docs/architecture.md) describe the present.

## Ten to read first

1. [02](02-baseline.md): Why the published algorithm takes a minute on these links.
2. [05](05-familiar.md): How a question that was asked before takes one round.
3. [08](08-the-catalogue.md): How a new question usually does too.
4. [110](110-the-proof-takes-nobodys-word.md): Why a mistake in planning cannot make an answer wrong.
5. [20](20-loss.md): Why no round waits for a lost packet.
6. [71](71-the-coordinators-own-link.md): What broke first on real hosts: the coordinator's own line.
7. [140](140-one-queue-and-evidence.md): Why only evidence may drop a branch.
8. [10](10-store.md): Why a branch keeps its rows in memory.
9. [30](30-marks.md): How a branch that has lost data is kept out of exact answers.
10. [60](60-checking-from-outside.md): How the promises are checked from outside.

## By subject

The last column marks an entry whose design or figures a later one replaced, in whole or in the part named.

| | Starting points | Superseded |
| --- | --- | --- |
| [01](01-literature.md) | What is already known about exact top k, and how much of it we could read. | |
| [02](02-baseline.md) | The baseline: classic TPUT on 2,400 branches. | |

| | The proof, and missing branches | Superseded |
| --- | --- | --- |
| [05](05-familiar.md) | A familiar question takes one round: differences, and a proof made afresh. | |
| [07](07-no-skew.md) | Staying exact, in bounded memory, on data without skew. | |
| [110](110-the-proof-takes-nobodys-word.md) | The proof takes nobody's word, and what breaking the plan and the scheduler at random shows. | |
| [67](67-breaking-the-proof.md) | Breaking the proof and the reports in 163 small ways, and what their tests found. | |
| [78](78-bounding-a-missing-branch.md) | Bounding a missing branch under any prefix: outlines, and counting and weighing rivals. | |
| [175](175-the-newest-report.md) | A missing branch counts at its newest report on the same keys. The newest on any keys lost. | by [bug 43](bug-43-the-newest-snapshot.md) |
| [176](176-rows-in-doubt.md) | Why rows were in doubt: ceilings that could stand for many items, and outlines of half their size. | |
| [86](86-questions-that-do-not-fit.md) | Questions that do not fit their budget: opening the likeliest survivors, the wait that is quoted, and views that failed for good. | |

| | Guessing the winners | Superseded |
| --- | --- | --- |
| [03](03-first-time.md) | The plan for a question that nobody has asked before. | by [08](08-the-catalogue.md) and [85](85-crowds-and-first-rounds.md) |
| [04](04-scouts.md) | Fast branches guess the winners, which saves a round. | by [179](179-no-scouts.md) |
| [08](08-the-catalogue.md) | A catalogue, short names and newcomers: what is learned serves every question. | |
| [85](85-crowds-and-first-rounds.md) | Crowds at the cut, borrowing from a wider view, and names by risk. Every kind of traffic, before and after. | its deadlines, by [140](140-one-queue-and-evidence.md) |
| [91](91-familiar-questions-that-miss.md) | Why familiar questions still missed: scouts, short names, and a branch that returns. Every kind of traffic against the targets. | its scouts, by [179](179-no-scouts.md) |
| [92](92-first-questions-while-branches-fail.md) | First-time questions while branches fail, and on the hardest traffic: timing the last branches, and opening candidates instead of naming them. | its deadlines, by [140](140-one-queue-and-evidence.md) |
| [107](107-filters-and-groups-at-the-coordinator.md) | Filters and groups at the coordinator: what such a question may borrow, and what it costs. | |
| [112](112-hard-traffic.md) | Hard traffic at 2,400 branches: what it must cost, the same time for every link, and targets that are still missed. | |
| [113](113-what-each-rule-of-the-plan-is-worth.md) | What each rule of the plan is worth. | its scouts, by [179](179-no-scouts.md) |
| [114](114-a-guess-that-names-no-winner.md) | A guess that names no winner, one that is too deep, a missing branch's closest report, and filters. | its choice of report, by [175](175-the-newest-report.md) |
| [177](177-bytes-on-the-slowest-links.md) | Shorter names, fewer ceilings, and a first survey that waits for the links' tests. | |
| [178](178-what-hard-traffic-costs.md) | The arithmetic by which hard traffic misses its row, and two designs that did not mend it. | |
| [179](179-no-scouts.md) | Why fast branches no longer guess the winners for the rest. | |

| | Scheduling | Superseded |
| --- | --- | --- |
| [06](06-deadlines.md) | When to give up on a branch. | by [140](140-one-queue-and-evidence.md) |
| [09](09-one-scheduler.md) | One scheduler: deadlines, admission and sharing from the size of each read. | by [140](140-one-queue-and-evidence.md) |
| [44](44-a-minute-of-long-waits.md) | A minute of long waits: more slow branches than "a few". | by [140](140-one-queue-and-evidence.md) |
| [89](89-overload-on-real-hosts.md) | Overload on real hosts: refusing, the share, the garbage collector, and a port that delays. | its admission, by [140](140-one-queue-and-evidence.md) |
| [93](93-waking-less-and-booking-the-port.md) | Waking fewer threads, and why familiar questions waited at the port with 16,000 branches. | its bookings, by [140](140-one-queue-and-evidence.md) |
| [140](140-one-queue-and-evidence.md) | One queue for all questions, and a branch is left out only on evidence. | |
| [111](111-wrong-estimates.md) | Making every estimate wrong: three tests, two of which could not fail at first. | |
| [141](141-a-sliding-window-is-one-view.md) | A window is named by the age of its edges. Making the next step ready lost. | its verdict on reading ahead, by [145](145-upkeep-that-never-ran.md) |
| [142](142-what-each-rule-of-the-scheduler-is-worth.md) | Each rule of the scheduler switched off in turn: those that stayed, and those that went. | |
| [143](143-the-first-minute.md) | The first minute of a new fleet, which still loses questions, and three designs that did not help. | by [145](145-upkeep-that-never-ran.md) |
| [145](145-upkeep-that-never-ran.md) | Why upkeep stopped for ten minutes after a survey, and two ideas that won once that was mended. | |
| [146](146-a-rush-is-a-burst.md) | What fills a slow link in a rush, and four ways in which the queue made it worse. | |
| [241](241-two-minutes-without-an-answer.md) | A question that waited two minutes on slow links with three coordinators, and why that is only eased. | |
| [200](200-surveys-and-untested-links.md) | Why a survey still waits for the links' tests. | |
| [201](201-cores-and-short-waits.md) | Two holes in admission: a flood of slow plans, and a short `wait`. | |

| | Links | Superseded |
| --- | --- | --- |
| [20](20-loss.md) | Parity, so that a round does not wait for a retransmission. | its transport, by [29](29-packets-of-our-own.md) and [115](115-one-protocol-without-io.md) |
| [21](21-congestion-window.md) | Why QUIC's congestion window had to go. | by [29](29-packets-of-our-own.md) |
| [22](22-learning-links.md) | Learning a link's rate, and keeping to a share of it. | by [115](115-one-protocol-without-io.md) and [116](116-the-share-and-the-first-test.md) |
| [23](23-one-socket.md) | Why a wave took 100 ms to leave the coordinator. | |
| [24](24-bunched-acknowledgements.md) | Why a fall in a link's rate was sometimes learned late, or unlearned. | by [115](115-one-protocol-without-io.md) |
| [25](25-fewer-packets.md) | What a small call costs in packets, and why not less. | by [29](29-packets-of-our-own.md) |
| [26](26-sixteen-thousand-links.md) | The coordinator's CPU for each link, and 16,000 of them on an untuned host. | its transport, by [29](29-packets-of-our-own.md) |
| [27](27-measuring-the-port.md) | Telling loss at the coordinator's port from loss on a link, and measuring the port. | by [115](115-one-protocol-without-io.md) |
| [28](28-the-share-as-coordinators-come-and-go.md) | Keeping the share while coordinators come and go. | its accounting, by [116](116-the-share-and-the-first-test.md) |
| [29](29-packets-of-our-own.md) | Packets of our own, with QUIC only for the handshake: a quarter of the work for each call. | |
| [76](76-timing-a-link-at-the-receiver.md) | Timing a link at the receiver, so that a slow uplink is known before the first question. | by [115](115-one-protocol-without-io.md) |
| [77](77-a-budget-for-signals.md) | A budget for signals, which could starve calls and overrun the share. | its accounting, by [116](116-the-share-and-the-first-test.md) |
| [115](115-one-protocol-without-io.md) | One protocol without I/O, which the simulation runs too. | |
| [116](116-the-share-and-the-first-test.md) | An account of the share's windows in place of a token bucket, and when to test a roster. | its first test, by [182](182-a-test-of-half-a-second.md) |
| [117](117-what-each-rule-of-the-link-is-worth.md) | What each rule of the link is worth: thirty switched off in turn, and three plainer designs. | |
| [182](182-a-test-of-half-a-second.md) | A link's test is one burst of half a second. Real traffic as the test, short trains and testing fewer links lost. | |
| [183](183-faults-on-the-slowest-links.md) | The seeds that failed on the slowest links, and why questions were refused there for minutes. | |
| [210](210-silence-needs-a-tested-rate.md) | A link whose rate is not yet known must not be judged silent. | |
| [211](211-the-share-across-restarts.md) | Keeping to the share when a branch restarts: the coordinator remembers. | |
| [212](212-what-else-could-leave-the-link.md) | Eight more rules of the link switched off in turn. | |
| [240](240-the-share-follows-the-questions.md) | A second coordinator halved the first one's share. Now the share follows the questions. | |

| | The store | Superseded |
| --- | --- | --- |
| [10](10-store.md) | Rows in memory against Pebble, both built and measured. | |
| [11](11-log.md) | A log that can tell a torn write from damage. | |
| [12](12-largest-values.md) | Reading the largest values again and again without a scan. | |
| [18](18-a-branch-at-full-size.md) | A branch at full size: one budget of memory, and the time of each kind of read. | its budget of memory, by [102](102-windows-without-memory.md) |
| [19](19-first-reads-and-one-core.md) | First reads of windows, hundreds of prefixes, and long work that yields its core. | its windows in memory, by [101](101-what-a-step-writes.md) and [102](102-windows-without-memory.md) |
| [74](74-a-new-prefix-and-a-slow-check.md) | A new prefix, and a slow check: two costs that showed only at full size. | |
| [101](101-what-a-step-writes.md) | What a step writes: increases, until they have cost as much as a whole copy. | |
| [102](102-windows-without-memory.md) | Windows read from their files, and tallies from a log of changes. What that costs a read. | |
| [103](103-filters-and-groups-at-a-branch.md) | Filters in one pass over a key, and one tree for all groups. | |
| [173](173-first-reads-again.md) | One pass for a filter and a depth, and why a million groups still take over a second. | |
| [104](104-intake-and-the-old-limit.md) | Why intake fell, and which savings of memory could go. | |
| [170](170-a-full-branch.md) | A flood of URLs goes to one key, and answers say so. The limit also bounds the disk. | |
| [171](171-starting-on-a-full-disk.md) | Starting on a full disk: serve the log's last entries, and acknowledge nothing until they have moved. | |
| [172](172-one-leader.md) | A benchmark of the store failed because a branch that had forgotten its base was allowed one leader. | |

| | Windows and time | Superseded |
| --- | --- | --- |
| [13](13-windows.md) | Windows: baselines, clocks and forgetting. | its rules and files, by [14](14-time.md), [15](15-retention.md) and [101](101-what-a-step-writes.md) |
| [14](14-time.md) | Time from uptime and two agreeing clocks, with no guess at what a step meant. | |
| [15](15-retention.md) | A retention that works at night, when full, and after a loss. | |
| [100](100-a-full-disk-a-second-pause-and-two-clocks.md) | A full disk, a second pause and two clocks: three faults that whole lives had missed. | |

| | The fleet, and lost data | Superseded |
| --- | --- | --- |
| [30](30-marks.md) | Noticing that a branch has lost data. | its way to forget a loss, by [205](205-what-an-acceptance-forgives.md) |
| [205](205-what-an-acceptance-forgives.md) | A wrong exact answer after an accepted loss, and what an acceptance may forgive. | |
| [243](243-who-vouches-for-a-restore.md) | A restored branch stays behind until a mark vouches for it. | |
| [31](31-fleet-state.md) | Keeping the fleet's state in records that merge. | |
| [32](32-ingest.md) | Reading updates cheaply, and refusing too many. | |
| [33](33-one-border.md) | One border for all that a branch says. | |
| [79](79-a-new-coordinator.md) | A coordinator that has just started, and the loss of one of two. | |
| [127](127-a-branch-that-is-not-fed.md) | Telling a dead shipper from a closed shop, and a doctor that does no harm. | |

| | The coordinator at scale | Superseded |
| --- | --- | --- |
| [71](71-the-coordinators-own-link.md) | The coordinator's own link, at full size. | |
| [72](72-headroom.md) | Headroom: from 600 to 10,000 branches, and what gives way first. | by [190](190-ten-thousand-branches.md) |
| [84](84-the-coordinators-work.md) | The coordinator's work for each question: summing by bucket, and four other designs. | |
| [87](87-work-for-each-branch.md) | Work that is done for each of 16,384 branches: the look at the fleet, an answer's JSON, the benchmark and the console. | |
| [88](88-the-store-and-a-restart-at-full-size.md) | etcd's memory, and where the seconds of a restart go. | |
| [188](188-where-a-coordinator-spends-its-time.md) | Profiles from real hosts: a slow poll is bytes, not CPU, and the coordinator's cost is flat. | |
| [250](250-a-poll-and-its-garbage.md) | A slow dashboard was the branches' processors after all, and half of that was garbage. | |
| [189](189-what-views-keep.md) | Five rules for what views keep when memory is short, and a reservation that flushed them all. | |
| [190](190-ten-thousand-branches.md) | 10,000 branches on real hosts: one lock for all marks, a buffer that overflowed, and a slow restart. | |
| [215](215-packed-reports.md) | Reports are kept packed, to save the coordinator's memory. | |

| | Questions, answers and the console | Superseded |
| --- | --- | --- |
| [36](36-honest-commands.md) | Commands that claimed what they had not done. | |
| [50](50-failing-over.md) | When a client should give up on a coordinator. | |
| [51](51-showing-doubt.md) | Showing an answer that is not exact. | |
| [52](52-console.md) | A console with no build step. | |
| [105](105-what-a-branch-has-counted.md) | One record of what each branch has really counted, in place of three guesses. `last` under a wrong clock. | |
| [106](106-history-sources-and-standing-questions.md) | History, sources, standing questions and the overview, each made of the questions that there were. | |
| [109](109-what-the-overview-and-a-history-cost.md) | The overview's hit ratio, what a history costs, and what screenshots showed. | |

| | Access logs | Superseded |
| --- | --- | --- |
| [53](53-knowing-a-file.md) | One rule for which bytes of a log have been counted, and stopping at a doubt. | |
| [54](54-real-rotators.md) | The shipper under real logrotate in 4,320 combinations, cronolog and rotatelogs. | |
| [55](55-each-line-once.md) | Counting each log line once, through crashes and rotation. | its rules for files, by [53](53-knowing-a-file.md) |
| [56](56-replay-without-the-logs.md) | What to send when a batch cannot be replayed. | |
| [58](58-one-key.md) | One key for one object, whichever cache logged it. | |
| [59](59-refused-batches.md) | A batch that is refused, and one that must not pass for a lost one. | |
| [125](125-what-a-client-can-write.md) | What a web client can write in a log, a doubt that outlasts rotation, and lines that say nothing of the cache. | |

| | Security and rolling out | Superseded |
| --- | --- | --- |
| [35](35-floods.md) | Bounding what strangers cost, without locking honest peers out. | |
| [57](57-following-the-guide.md) | What following the operating guide word for word found. | |
| [126](126-packages.md) | Packages, and what running them under systemd found. | |
| [130](130-joining-and-renewing.md) | Joining and renewing: who signs, over which port, and why a renewal keeps its key. | |
| [131](131-one-way-to-revoke-a-coordinator.md) | Revoking a coordinator is rotating the authority. | |
| [132](132-signing-in-and-auditing.md) | Signing in without a session store, and what the audit log leaves out. | |
| [206](206-serving-the-last-release.md) | A test that holds each release to serving the branches of the one before. | |

| | The lab | Superseded |
| --- | --- | --- |
| [40](40-link-emulator.md) | A link emulator that says when not to believe it. | |
| [41](41-fleet-launcher.md) | 2,400 processes on one machine. | |
| [42](42-the-coordinators-port.md) | A port for the coordinator, so that one machine can collapse too. | |
| [43](43-faults.md) | More faults, drawn from one schedule, and a disk that hangs. | |
| [45](45-workload.md) | Traffic that can be made again instead of kept. | |
| [46](46-oracle.md) | Checking every answer in full. | |
| [47](47-measuring.md) | Keeping the benchmark honest. | |
| [48](48-traffic-as-parameters.md) | Traffic as a few parameters, ordinary and hard. | |
| [49](49-the-operators-mix.md) | The operators' mix, with no warm-up. | |
| [70](70-emulator-against-real-links.md) | The emulator against real shaping. | |
| [81](81-searching-for-bad-cases.md) | Searching for bad cases, and running on real logs. | |
| [90](90-simulating-the-fleet.md) | Simulating the whole fleet: its memory, its model of the cores, how well it agrees, and what a million answers found. | |
| [120](120-unkind-links.md) | Links that differ: token buckets, slower ways up and wrong rates. The emulated bucket against Linux's own. | |
| [121](121-dashboards-rushes-and-the-targets.md) | Dashboards and rushes in the mix, one command for the targets, and what `4c62676` makes of them. | |
| [220](220-a-thousand-hosts.md) | Preparing a run on a thousand hosts. | |
| [202](202-a-rehearsal-at-full-size.md) | A rehearsal at full size, what it showed, and a rule that did not pay. | |
| [221](221-a-smaller-lab.md) | The parts of the lab that were deleted, and why. | |

| | Results and comparisons | Superseded |
| --- | --- | --- |
| [73](73-the-full-fleet.md) | The full fleet of 12 billion counters: all up, with 1% failing, and three disasters. | |
| [75](75-comparing.md) | Comparing fairly with ClickHouse and the one-round method. | |
| [230](230-results-of-the-first-design.md) | The first design at full size, and against TPUT, ClickHouse and the one-round method. | |
| [82](82-the-baseline.md) | The first design on every kind of traffic and fault, and the five worst cases. | by [144](144-old-against-new-on-unkind-links.md) |
| [83](83-old-against-new.md) | The first design against the second, in turn, and where the second is worse. Real counts. | by [144](144-old-against-new-on-unkind-links.md) |
| [144](144-old-against-new-on-unkind-links.md) | Old against new, three times each: the same medians and longer worst waits on fixed links; 96.9 to 99.87% exact on unkind ones, from under a third. | by [203](203-old-against-new-again.md) |
| [203](203-old-against-new-again.md) | Old against new again: plain questions are no slower, and a rush still loses some. | |
| [204](204-what-real-hosts-still-miss.md) | What real hosts still miss, what is known of each miss, and what to try next. | |

| | Checking the promises | Superseded |
| --- | --- | --- |
| [60](60-checking-from-outside.md) | Checking the promises from receipts and answers alone. | |
| [61](61-counting-rounds-from-outside.md) | Counting rounds without asking the coordinator. | |
| [62](62-planted-bugs.md) | Planted bugs, to show that the check can fail. | |
| [63](63-what-the-check-found.md) | The check's runs, and every bug that it found. | |
| [68](68-checking-the-new-design.md) | Checking the new planner, scheduler and links under crowds: three checks, the defects that they found, and the tests that had been loosened. | |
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
| [16](16-whole-lives.md) | A thousand simulated branch-years, and what they found. | |
| [34](34-a-rogue-branch.md) | A branch that lies at random, and what it takes to make it find anything. | |
| [80](80-from-outside.md) | What broke when the program was driven through its public names only. | |

| | Reviews, and breaking things on purpose | Superseded |
| --- | --- | --- |
| [17](17-breaking-the-store.md) | Breaking the store on purpose, to see what its tests miss. | |
| [64](64-reviewing-the-store.md) | A review of the store, outlines that held up reads, and windows that do not fit in memory. | |
| [65](65-breaking-the-marks.md) | Breaking the marks and the border in 90 small ways, and the tests that this called for. | |
| [66](66-reviewing-time-and-the-border.md) | A review of time, counting and the border: seven defects, and the tests that had been loosened. | |
| [69](69-reviewing-the-links-own-packets.md) | Reviewing the link's own packets: slow links taken for a full port, floods that one branch could draw, and three tests that failed now and then. | |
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

## Bugs

Each entry says how a bug showed, who found it, what caused it, how it was fixed and which test shows it. [The known issues](../README.md#known-issues) are those that are still open, in whole or in part.

| Bug | Subject |
| --- | --- |
| [1](bug-01-move-to-etcd.md) | The move to etcd dropped confirmed changes |
| [2](bug-02-etcd-lost-its-disk.md) | An empty etcd made a restarted coordinator forget |
| [3](bug-03-leaving-etcd.md) | A coordinator without its etcd forgot everything |
| [4](bug-04-old-roster-file.md) | A restart put an old roster file back in force |
| [5](bug-05-coordinator-with-an-old-disk.md) | A coordinator with an old or empty disk answered on an old roster |
| [6](bug-06-damaged-fleet-db.md) | Damage to fleet.db was believed |
| [7](bug-07-two-rotations.md) | Two rotations at once lost the authority's key |
| [8](bug-08-a-backup-replaced-the-good-one.md) | A backup replaced the only good one |
| [9](bug-09-a-mistyped-retention.md) | A mistyped retention forgot counts for good |
| [10](bug-10-a-bad-time-server.md) | A bad time server made a branch forget every key |
| [11](bug-11-flush-of-a-dropped-batch.md) | `Flush` succeeded for a batch that was dropped |
| [12](bug-12-the-newest-segment-lost.md) | A folder without its newest log file passed for sound |
| [13](bug-13-the-last-batch-damaged.md) | Damage to the last acknowledged batch passed for a torn write |
| [14](bug-14-a-folder-taken-from-its-branch.md) | Two branches wrote to one folder |
| [15](bug-15-other-peoples-files.md) | The store took other files for its own |
| [16](bug-16-lines-lost-unseen.md) | Lines that were lost, and nobody at headquarters knew (open) |
| [17](bug-17-cut-off-from-etcd.md) | A coordinator that was cut off from etcd answered on an old roster |
| [18](bug-18-unsaved-mark.md) | A mark that had been answered was lost in a kill |
| [19](bug-19-lost-numbers-used-again.md) | New batches under lost numbers hid a loss |
| [20](bug-20-an-old-disk-counted-too-soon.md) | A disk that was known to be old counted too soon (open) |
| [21](bug-21-an-old-acceptance.md) | An old disk's accepted loss excused a newer one |
| [22](bug-22-anonymous-batches-hidden.md) | An old disk hid anonymous batches |
| [23](bug-23-a-producer-after-the-backup.md) | A restored branch counted without a producer that began after the backup |
| [24](bug-24-a-forgetful-producer.md) | A producer that had forgotten its number vouched for a restored branch |
| [25](bug-25-the-surviving-twin.md) | The twin that lacked batches was counted |
| [26](bug-26-reverted-with-memory.md) | A machine that was reverted with its memory hid its loss |
| [27](bug-27-windows-over-a-loss.md) | Windows over a loss were exact and false |
| [28](bug-28-a-replay-without-a-gap.md) | A replay that showed no gap moved batches to another window |
| [29](bug-29-a-pause-and-a-reboot.md) | A paused machine that rebooted counted batches in an earlier hour (open) |
| [30](bug-30-torn-at-a-block-end.md) | A write torn at the end of a log block lost one entry and kept the next |
| [31](bug-31-new-outbox-then-restore.md) | A new outbox, and then a restore |
| [32](bug-32-power-cut-undoes-truncation.md) | A power cut that undoes a truncation |
| [33](bug-33-edited-logs.md) | Logs that were masked, trimmed or cut (open) |
| [34](bug-34-varnish-keys.md) | Varnish's long URLs, and its Host header (open) |
| [35](bug-35-trailing-dash.md) | A dash that was not a cache status |
| [36](bug-36-one-update-vouched-for-all.md) | One update vouched for the counters of a whole batch |
| [37](bug-37-coverage-of-another-disk.md) | A snapshot was held against another disk's coverage |
| [38](bug-38-overview-hit-ratio.md) | The overview showed a hit ratio that was never true |
| [39](bug-39-shares-of-unknown-traffic.md) | Shares of traffic that was not known |
| [40](bug-40-kept-answer-age.md) | A kept answer from an outage had the age 0 |
| [41](bug-41-frozen-coordinator.md) | The Fleet page passed for fresh while its coordinator hung |
| [42](bug-42-report-from-before-an-accepted-loss.md) | A saved report outlived an accepted loss |
| [43](bug-43-the-newest-snapshot.md) | A missing branch was counted at an older snapshot than its newest |
| [44](bug-44-visitor-through-a-cache.md) | A cache's visitors had every right at the branch |
| [45](bug-45-deleted-token-kept-working.md) | A deleted token kept working |
| [46](bug-46-splintered-handshake.md) | A stranger's handshake could hold 1.6 MB |
| [47](bug-47-thief-without-a-beat.md) | A rotation did not drop a thief who sent no beat |
| [48](bug-48-a-thief-erased-a-branch.md) | A thief of the coordinators' identity could erase a branch, or shut it out |
| [49](bug-49-stolen-authority-put-back.md) | An old coordinator.pem revived a stolen authority |
| [50](bug-50-a-link-named-lock.md) | `verify` and `restore` emptied whatever `lock` linked to |
| [51](bug-51-long-questions-and-unread-answers.md) | One asker took a coordinator past its memory (open) |
| [52](bug-52-claim-spelling.md) | A claim spelt Groups stood in for groups |
| [53](bug-53-mapped-loopback.md) | Another site could ask at [::ffff:127.0.0.1] |
| [54](bug-54-many-revocations.md) | Etcd refused revocation number 8,787 |
| [55](bug-55-a-branch-that-ignores-a-filter.md) | A branch that ignored a filter got an honest one listed as missing |
| [56](bug-56-stranger-with-two-addresses.md) | A stranger with two addresses kept a connection |
| [57](bug-57-aged-standing-question.md) | An aged standing question stopped the next start |
| [58](bug-58-saved-views-at-a-start.md) | A start loaded every saved view |
| [59](bug-59-no-way-back-from-a-throttle.md) | A link never recovered from a throttle |
| [60](bug-60-flood-of-urls.md) | A flood of URLs |
| [61](bug-61-no-start-on-a-full-disk.md) | A branch did not start on a full disk |
| [62](bug-62-deleted-logs-held-open.md) | Deleted logs that freed no space |
| [63](bug-63-damaged-hints.md) | Damaged hints stopped a coordinator |
| [63](bug-63-half-made-outbox.md) | A half-made outbox |
| [64](bug-64-one-damaged-block.md) | One damaged key or old baseline stopped all updates, all backups or the start |
| [65](bug-65-too-many-producers.md) | Too many producers put a branch out of every answer |
| [66](bug-66-certificate-from-the-future.md) | A minute of wrong time locked branches out for weeks |
| [67](bug-67-a-view-outgrows-its-names.md) | A view gathered more names than a branch accepts |
| [68](bug-68-a-deadline-put-off.md) | Later polls put off a deadline |
| [69](bug-69-reads-that-nobody-wants.md) | A branch finished reads whose asker had gone |
| [70](bug-70-pins-run-out.md) | Pins ran out |
| [71](bug-71-refused-for-minutes.md) | A question was refused for minutes on end |
| [72](bug-72-tput-behind-tput.md) | A small TPUT question waited for minutes |
| [73](bug-73-starved-by-small-questions.md) | Small questions starved `accept-loss` |
| [74](bug-74-reserve-address.md) | An address in reserve was never dialled again |
| [75](bug-75-overtaken-report.md) | One late packet left a link slowed for good |
| [76](bug-76-flush-behind-another.md) | `Flush` ignored its deadline behind another |
| [77](bug-77-healthy-branches-late-in-a-burst.md) | A burst made healthy branches late |
| [78](bug-78-a-forgotten-base.md) | A panel whose branch had forgotten its report fetched nearly every key |
| [79](bug-79-a-busy-branch-dropped-a-pin.md) | A busy branch dropped a long question's snapshot |
| [80](bug-80-over-budget-on-an-estimate.md) | A healthy branch was listed as over budget on an estimate |
| [81](bug-81-tput-on-long-keys.md) | TPUT on long keys called a healthy branch unreachable |
| [82](bug-82-no-bound-by-misses.md) | A missing branch had no upper bound by `misses` or `bytes_missed` |
| [83](bug-83-lowered-rate.md) | A lowered rate in the roster was ignored |
| [84](bug-84-share-in-a-rush.md) | A rush went beyond the share as coordinators came and went |
| [85](bug-85-long-outage.md) | A branch returned up to 16 s after its coordinator |
| [86](bug-86-unfed-unnoticed.md) | A branch that was not fed, and did not say so |
| [87](bug-87-what-verify-missed.md) | `verify` passed a damaged `generation`, and failed on a read-only disk |
| [88](bug-88-a-record-cut-after-a-restart.md) | The benchmark's judge called a right answer wrong |
| [100](bug-100-a-change-without-a-witness.md) | A lost change that no branch has witnessed (open) |
| [101](bug-101-used-invitation-comes-back.md) | A used invitation worked again after a restore |
| [102](bug-102-a-question-that-started-again.md) | A question that started again took more than three round trips |
| [103](bug-103-nowhere-to-write.md) | A coordinator that can write nowhere fails questions (open) |
| [104](bug-104-ready-but-outdated.md) | `/readyz` is 200 at a coordinator that refuses questions (open) |
| [105](bug-105-a-gap-after-a-revert.md) | After a revert with memory, a plain producer's gap passes for its mistake (open) |
| [106](bug-106-a-replay-with-other-misses.md) | A batch that differed only in a later counter passed for a replay (open) |
| [110](bug-110-false-alarm-of-missed-lines.md) | A false alarm of missed lines (open) |
| [111](bug-111-restore-under-a-new-outbox.md) | A restore under a new outbox takes a person (open) |
| [115](bug-115-damaged-secret-handed-on.md) | Pki rotate handed on a damaged hash secret |
| [116](bug-116-join-replaced-an-identity.md) | Join replaced the only identity |
| [117](bug-117-unsynced-bundles.md) | The pki commands did not sync what they wrote |
| [118](bug-118-unknown-relay.md) | An unknown relay passes for a local program (open) |
| [120](bug-120-a-raced-hello.md) | A stranger who raced a hello could withhold calls (open) |
| [121](bug-121-renewal-pushed-out.md) | A renewal could cost a branch one of its coordinators |
| [122](bug-122-quick-restarts.md) | Quick restarts of a branch went beyond the share |
| [123](bug-123-a-busy-link-is-not-retested.md) | A busy link kept a low rate from a spoilt test |
| [124](bug-124-the-first-test-drops-packets.md) | A link's first test overflows it (open) |
| [125](bug-125-loss-learned-apart.md) | A branch's connections learned of loss apart |
| [126](bug-126-three-names-congest.md) | Three names could make the port seem congested |
| [127](bug-127-late-on-busy-cores.md) | A working branch was late on busy cores |
| [128](bug-128-a-claim-of-a-slow-link.md) | A rogue that claimed a slow link had questions refused |
| [129](bug-129-costs-that-are-too-low.md) | An overload was admitted because costs were too low |
| [130](bug-130-a-first-burst-that-is-far-dearer.md) | A first burst that is far dearer than it seems makes healthy branches late (open) |
| [131](bug-131-replies-bunch-at-the-port.md) | Replies bunched at the port |
| [135](bug-135-gone-before-its-survey.md) | A branch that went away before its first survey was bounded only by what had been asked |
| [136](bug-136-an-older-report-after-a-kill.md) | A coordinator that has lost a report goes back to an older one |
| [140](bug-140-regions-of-an-incomplete-item.md) | An item's regions looked whole while a branch was missing |
| [141](bug-141-not-fed-left-out.md) | The overview and CSV left out branches that are not fed |
| [142](bug-142-ages-across-a-suspension.md) | Answers did not age while the host was suspended |
| [143](bug-143-short-patience.md) | A Go client with little patience never tried its next server |
| [144](bug-144-a-phase-before-its-faults.md) | A benchmark's phase could begin before its faults |
| [145](bug-145-a-run-ended-during-a-restart.md) | A benchmark did not wait for a host that was starting again |
| [150](bug-150-half-closed-sender.md) | A batch that applied was reported as cancelled |
| [158](bug-158-kept-since-in-a-pause.md) | `kept_since` was too early during a pause |
| [159](bug-159-a-damaged-key-stops-backups.md) | A damaged key stopped backups |
| [160](bug-160-a-batch-shown-and-then-gone.md) | A start on a full disk showed a batch that a power loss could undo |
| [161](bug-161-a-pin-after-two-million-keys.md) | A pin was lost once two million keys had changed |
| [162](bug-162-more-memory-than-its-keys-need.md) | A small store held more memory than its keys accounted for |
| [165](bug-165-a-late-refusal.md) | A question that had waited for etcd was refused late |
| [166](bug-166-the-version-of-an-accepted-roster.md) | Accept-roster could name another edit's version |
| [173](bug-173-a-debt-lost-with-its-disk.md) | A loss that only a gap had shown was forgotten with the disk |
| [177](bug-177-silent-by-the-coordinators-own-backlog.md) | A coordinator's own backlog made branches silent |
| [185](bug-185-lines-of-a-full-counter.md) | Lines that a full counter kept out were missing from exact answers (open) |
| [186](bug-186-a-restart-voided-reports.md) | A coordinator's restart left a branch unbounded |
| [190](bug-190-two-tips-of-a-run.md) | A replay of one tip of a run passed for an earlier tip too |
| [191](bug-191-cuts-filled-a-mark.md) | Cuts and restarts alone could fill a mark |
| [192](bug-192-not-fed-was-overtaken.md) | A kept answer lost its `not_fed` |
| [195](bug-195-no-longer-alone.md) | A coordinator wrongly took itself for the only one |
| [196](bug-196-witnesses-that-deny.md) | Witnesses that deny a change (open) |
| [197](bug-197-an-unknown-seat.md) | A coordinator whose seat the others do not know (open) |
| [198](bug-198-no-answer-without-a-majority.md) | No answer without etcd and half of the branches (open) |
| [199](bug-199-a-dead-coordinators-seat.md) | A dead coordinator keeps changes from being confirmed (open) |
| [205](bug-205-a-stand-in-hid-a-loss.md) | An empty stand-in hid a loss |
| [206](bug-206-long-urls-uncounted.md) | Long URLs were missing from totals |
| [210](bug-210-a-forged-issuer.md) | A thief's connection outlasted a rotation |
| [211](bug-211-honest-callers-refused.md) | A node without tokens refused honest local programs |
| [212](bug-212-a-planted-link.md) | Root's backup followed another user's link |
| [213](bug-213-unread-lists.md) | Unread lists of branches took a coordinator past its memory |
| [214](bug-214-two-doubts-that-failed-open.md) | A provider over plain HTTP, and a token that never expired |
| [215](bug-215-connections-with-a-token.md) | One token could use up a node's memory with connections |
| [220](bug-220-a-disk-that-takes-no-change.md) | A coordinator whose disk took no change ranked nothing, even with etcd |
| [221](bug-221-a-full-way-up.md) | A branch that fills its own way up seemed silent (open) |
| [222](bug-222-a-starved-coordinator.md) | A starved coordinator misses its deadlines (open) |
| [223](bug-223-a-rogue-that-dawdles.md) | A rogue that dawdled got questions on other branches refused |
| [224](bug-224-a-floor-above-every-bound.md) | A missing branch that was counted before can be unbounded (open) |
| [225](bug-225-a-test-showed-too-much.md) | A small call made a link's test show too high a rate |
| [226](bug-226-hastened-copies.md) | A stranger's copies made a link seem slow |
| [227](bug-227-a-flood-kept-a-connection.md) | A flood let a stranger keep a connection |
| [228](bug-228-knocks-beyond-the-share.md) | Knocks could fill a link |
| [285](bug-285-tput-lists-every-branch.md) | With TPUT, one branch's tied keys get every branch listed |
| [290](bug-290-a-stall-during-the-test.md) | A stall during a link's test let it be used beyond the share |
| [291](bug-291-an-edit-that-changed-nothing.md) | The lab's judge took an edit that changed nothing for the maker of its version |
| [292](bug-292-joining-again-copied-a-typo.md) | Joining again copied a mistyped retention |
| [293](bug-293-a-closed-terminal.md) | Closing a terminal put an old roster file back |
| [294](bug-294-batches-without-digests.md) | Batches from before an upgrade are compared by number only (open) |
| [295](bug-295-a-request-outlived-its-connection.md) | Requests outlived their connections |
| [296](bug-296-a-second-loss-at-the-same-number.md) | A second loss that ended at the same number passed for the first (open) |
| [297](bug-297-back-to-before-a-rotation.md) | A coordinator that went back to before a rotation was shown no stamp (open) |
| [298](bug-298-a-reload-undid-a-later-edit.md) | A reload undid an edit that came after it |
| [300](bug-300-header-as-a-witness.md) | A copy of only a header stopped being a witness |
| [305](bug-305-busy-before-its-part.md) | Connections that did not know their parts went beyond the share |
| [306](bug-306-a-restart-with-the-coordinator.md) | A branch that restarted with its coordinator tested its link in a full window |
| [307](bug-307-a-crash-loop-under-a-wrong-roster.md) | A crash loop took all of a link that the roster overrated |
| [308](bug-308-the-rest-of-an-older-note.md) | After a downgrade, old traffic was read as new |
| [310](bug-310-rosters-on-their-way-in.md) | Rosters on their way in could take a coordinator past its memory |
| [320](bug-320-a-question-gave-up-too-soon.md) | A question gave up before the wait for witnesses was over |
| [321](bug-321-own-work-counted-against-etcd.md) | A busy coordinator took its own work for etcd's silence |
| [325](bug-325-an-old-file-passed-for-new.md) | A start applied an old roster file over confirmed changes |
| [326](bug-326-stamps-after-a-theft.md) | After a theft, an old or empty disk went unnoticed |
| [327](bug-327-a-member-without-a-leader.md) | One etcd member without a leader stopped every change and every start |
| [328](bug-328-an-upgrade-without-history.md) | An upgrade applied a roster edit that was taken back |
| [330](bug-330-no-mark-while-settings-differ.md) | No mark was raised while a branch's settings differed |
| [331](bug-331-restarted-without-etcd.md) | A cut-off coordinator that was restarted without etcd answered on an old roster |
| [332](bug-332-an-accepted-loss-came-back.md) | An accepted loss came back from an old copy of a mark |
| [333](bug-333-a-hello-that-never-ended.md) | A branch with many producers on a slow link never finished its hello |
| [334](bug-334-left-etcd-before-another-came.md) | A coordinator that has left etcd does not know of one that starts later (open) |
| [340](bug-340-a-backup-and-a-stale-file.md) | A backup of `fleet.db` made a stale roster file pass for an edit |
| [341](bug-341-a-leftover-roster.md) | An upgrade put a leftover roster in place of etcd's first one |
| [342](bug-342-a-backup-under-a-running-coordinator.md) | A running coordinator overwrote a `fleet.db` that was put back |
| [345](bug-345-a-witness-after-a-rotation.md) | After a rotation, a refused branch never showed its stamp |
| [346](bug-346-earlier-builds-never-restarted.md) | Branches of an earlier build counted as never restarted |
| [347](bug-347-a-start-on-a-full-disk.md) | A coordinator with etcd did not start on a full disk |
| [348](bug-348-a-kill-before-the-first-doubt.md) | A kill just after `fleet.db` was made ended the wait for witnesses |
| [349](bug-349-an-edit-at-an-outdated-start.md) | An outdated coordinator applied its roster file at a start |
| [350](bug-350-squid-joins-records.md) | A long URL at Squid hid the next request |
| [351](bug-351-a-host-that-vcl-changed.md) | Varnish lost or misplaced requests whose Host had been changed |
| [352](bug-352-served-lines-with-no-key.md) | Served lines that gave no key vanished unseen |
| [353](bug-353-a-neighbours-rotated-files.md) | A neighbouring log's rotated files counted twice |
| [354](bug-354-two-copies-within-a-minute.md) | Two copytruncates within a minute lost a file unseen |
| [355](bug-355-json-merged-keys.md) | A JSON log gave different objects one key |
| [356](bug-356-an-old-midnight-moved-inwards.md) | An old local midnight was moved inwards |
| [357](bug-357-late-lines-in-a-deleted-file.md) | Late lines in a rotated file can be lost unseen (open) |
| [358](bug-358-flush-named-one-key.md) | Flush named only the last key that it left out |
| [359](bug-359-a-refused-stand-in.md) | A refused stand-in recorded its loss |
| [360](bug-360-noise-as-a-witness.md) | A shredded file's noise passed for the newest stretch |
| [365](bug-365-an-unrelated-write-off.md) | Any `accept-roster` voided the stamps from before a theft |
| [366](bug-366-a-suspended-coordinator.md) | A suspended coordinator took restarted branches for steady |
| [370](bug-370-a-stand-in-in-the-wrong-remnant.md) | An evicted stand-in took a question back to an older snapshot |
| [371](bug-371-a-repeated-batch-excused-a-gap.md) | After an accepted loss, a repeated batch hid a gap |
| [372](bug-372-a-roster-that-grew.md) | A roster at the size limit was stored and could not be read |
| [373](bug-373-a-clock-ended-seats.md) | A clock that was far ahead ended the other coordinators' seats |
| [374](bug-374-an-old-branchs-overflow.md) | The overflow of a branch of `789d2df` became exact, and was a row |
| [375](bug-375-two-etcds.md) | Coordinators on two etcd clusters miss each other's changes (open) |
| [376](bug-376-a-hundred-rotations.md) | A branch could not follow a hundred rotations |
| [380](bug-380-a-monitor-looked-like-an-edit.md) | After an outage, a monitor's requests looked like an edited log |
| [381](bug-381-after-a-bookmark.md) | After a bookmark, lines could count twice or be left out |
| [382](bug-382-short-files-that-nobody-cut.md) | Two short files that nobody had cut were doubted |
| [383](bug-383-a-copy-on-a-full-disk.md) | A copied folder did not start on a full disk |
| [384](bug-384-no-digest-is-not-zero.md) | A faithful replay needed `accept-loss` if `789d2df` had taken some batches |
| [390](bug-390-a-roster-gave-way-unseen.md) | A roster that had served gave way unseen to one that did not descend from it |
| [391](bug-391-its-own-file-was-set-aside.md) | A coordinator that was short of descriptors set aside its own `fleet.db` |
| [392](bug-392-a-pilot-or-a-move.md) | An old lone folder replaces a first roster that is right, if it knows all of its branches (open) |
| [395](bug-395-a-seat-that-no-longer-bound.md) | A coordinator whose disk was full resumed a seat that no longer bound |
| [396](bug-396-an-apart-coordinator-stored-changes.md) | A coordinator that was apart stored the changes that it refused |
| [397](bug-397-the-only-coordinator-was-apart.md) | The only coordinator took its own last seat for another's |
| [400](bug-400-an-empty-copy-was-no-copy.md) | An empty copy passed for no copy |
| [401](bug-401-a-live-file-was-being-shredded.md) | A file that was being shredded passed for the live one |
| [405](bug-405-two-handshakes-at-a-rotation.md) | At a rotation, showing the stamp crowded out the renewal on a slow link |
| [406](bug-406-a-stamp-that-could-not-be-opened.md) | A removed branch got a stamp that a coordinator from before a rotation could not open |
| [407](bug-407-rotations-outgrow-a-slow-link.md) | After about 100 rotations, handshakes outgrew a slow link (open) |
| [410](bug-410-one-odd-request.md) | One odd request made every counter partly counted |
| [411](bug-411-a-clock-ahead-in-a-bookmark.md) | A clock that had been ahead put later files in doubt |
| [412](bug-412-a-backup-without-an-outbox.md) | A backup that lacked a whole outbox was not seen to be older |
| [413](bug-413-a-cut-record-ended-a-file.md) | A record that Squid had cut was lost unseen at the end of a rotated file |
| [414](bug-414-a-file-back-on-its-wrong-date.md) | A file that was dated ahead counted again if it came back on those dates |
| [415](bug-415-a-clean-stop-left-a-seat.md) | A clean stop on a full or slow disk left a seat that no folder would end |
| [416](bug-416-a-full-disk-passed-for-death.md) | A running coordinator whose disk was full was written off as dead |
| [417](bug-417-a-full-disk-keeps-a-seat.md) | A coordinator that is stopped on a full disk keeps its seat if its folder is then copied (open) |
| [418](bug-418-a-hung-disk-passes-for-death.md) | A coordinator that cannot save stays written off (open) |
| [420](bug-420-a-refuted-file-was-promoted.md) | A stale file that had never given an answer became version 2 |
| [421](bug-421-two-first-rosters-raced.md) | Two first rosters that reached an empty etcd together were chosen by their bytes |
| [422](bug-422-a-stale-file-stops-a-move.md) | A stale file that never gave an answer can stop a move to etcd (open) |
| [423](bug-423-a-witness-waited-twice.md) | A witness waited twice, and came too late |
| [424](bug-424-a-reload-just-after-a-start.md) | A reload just after a start applied nothing |
| [425](bug-425-squid-ends-a-cut-record-with-a-zero.md) | Squid's `stdio` module still hid a request behind a long URL |
| [426](bug-426-the-right-backup-after-the-wrong-one.md) | The right backup after the wrong one stopped the shipper |
| [427](bug-427-a-waiting-reload-undid-an-edit.md) | A reload that waited for the branches undid an edit |
| [470](bug-470-spaces-in-a-cut-record.md) | A visitor of Squid could still hide other people's requests |
| [471](bug-471-a-torn-squid-record.md) | A Squid record that a full disk had torn made up a key and hid the next |
| [472](bug-472-an-unreadable-log-rotated-away.md) | A log that the shipper could not read was rotated away with no sign |
| [473](bug-473-a-counter-without-its-field.md) | A line without a custom counter's field counted as 0 |
| [474](bug-474-a-file-deleted-out-of-turn.md) | An unread rotated file that is deleted out of turn can leave no sign (open) |
| [475](bug-475-edits-through-a-rotated-name.md) | A part of the live log under a rotated name can count twice (open) |
| [476](bug-476-unfit-lines-with-no-live-file.md) | Lines that did not fit were never admitted where the log has no live file |
| [477](bug-477-dated-files-outran-a-shipper.md) | Dated files with no live one could outrun a shipper with no sign |
| [478](bug-478-a-folder-that-cannot-be-listed.md) | A folder that the shipper could not list passed for an empty one |
| [479](bug-479-the-repeated-hour.md) | The hour that ends summer time looked like an edited log |
| [480](bug-480-a-standing-answer-outlived-a-revocation.md) | A standing answer outlived a revocation |
| [481](bug-481-a-new-outbox-beside-a-live-one.md) | A new outbox went on beside an old one that was still alive |
| [482](bug-482-a-replaced-shipper-tried-again.md) | A shipper that has been replaced can still add one batch |
| [484](bug-484-a-ring-of-files.md) | A ring of reused files outran the shipper with no sign |
| [485](bug-485-a-record-forged-in-cut-headers.md) | A visitor's long header made Squid's counters partly counted |
| [486](bug-486-an-abandoned-rotation.md) | An abandoned rotation looks like a deleted file (open) |
| [490](bug-490-a-join-copied-a-mistyped-retention.md) | A new machine forgets by a mistyped retention that it has from its join (open) |
| [491](bug-491-stand-ins-replaced-the-good-backup.md) | A backup with stand-ins replaced the one that could mend them |
| [492](bug-492-a-mistyped-counter-stayed.md) | A mistyped new counter shut a branch out for good |
| [493](bug-493-restore-advised-a-gapless-replay.md) | `restore` told producers to replay in the way that makes a branch count too soon |
| [494](bug-494-new-batches-passed-for-a-replay.md) | New batches with the contents of lost ones pass for their replay (open) |
| [495](bug-495-a-restart-found-the-same-copy.md) | A restart undid the acceptance of a copy that had started on a full disk |
| [496](bug-496-a-counter-out-of-place.md) | A counter in the wrong place shut a folder out for good |
| [497](bug-497-a-restored-folder-kept-a-shorter-retention.md) | A restored folder kept a shorter retention for the fleet's |
| [500](bug-500-a-testimony-silenced-the-witness.md) | A witness that had shown its stamp to an old `coordinator.pem` was silent for a minute |
| [501](bug-501-a-sign-of-life-slowed-a-stop.md) | A sign of life cost a stop one more write |
| [502](bug-502-a-restart-on-a-full-disk.md) | A coordinator that was restarted on a full disk was written off while it ran |
| [504](bug-504-put-back-between-two-dials.md) | A coordinator that is put back between two dials is shown no stamp for a minute (open) |
| [505](bug-505-a-matcher-for-each-row.md) | A filtered question built its matcher once for each row (open) |
| [506](bug-506-asked-too-soon-after-a-rotation.md) | A rotation emptied the standing answers for a whole turn |
| [507](bug-507-showings-took-the-link.md) | Showing a stamp to several outdated coordinators took most of a link |
| [508](bug-508-showings-are-outside-the-share.md) | Showings of a stamp are outside the share (open) |
| [510](bug-510-a-later-revocation-was-written-off.md) | A later revocation was written off unseen |
| [511](bug-511-an-early-edit-buried-version-1.md) | An edit before any branch had dialled buried the fleet's version 1 |
| [512](bug-512-a-clock-ended-the-seat-of-a-wiped-etcd.md) | A clock that is far ahead ends a seat of a wiped etcd (open) |
| [513](bug-513-a-long-last-stopped-some-starts.md) | A standing `last` just over the retention stopped the start at some hours |
| [514](bug-514-an-alert-missed-a-loss-at-a-start.md) | `TreetopLogLinesLost` missed a loss that was found at a start |
| [515](bug-515-old-tips-piled-up.md) | Old tips piled up in a mark's records, and a restart found no room for them (open) |
| [516](bug-516-an-earlier-write-off-covered-a-revocation.md) | An earlier write-off covered a later revocation |
| [517](bug-517-a-move-to-a-blind-roster.md) | A move to a blind roster needed a person |
| [518](bug-518-a-failed-check-made-a-batch-old.md) | A failed check took `Treetop-New-Batch` from a batch |
| [519](bug-519-a-move-covered-an-unheard-branch.md) | A move to a blind roster covered a branch that the folder had not heard |
| [520](bug-520-trials-queued-behind-each-other.md) | The check's timed questions queued behind each other (open) |
| [521](bug-521-an-empty-etcd-was-begun-without-witnesses.md) | An empty etcd was begun without a wait for witnesses |
| [522](bug-522-a-renumbered-roster-forgave-all.md) | A roster that was renumbered forgave every revocation |
| [523](bug-523-a-new-fleet-waited-for-witnesses.md) | A new fleet waited for witnesses if a branch dialled twice |
| [530](bug-530-another-batch-under-a-used-number.md) | Another batch under a used number gets 200 and is dropped (open) |
| [540](bug-540-a-rush-that-outlasts-two-minutes.md) | A rush of more than two minutes' work is refused for as long (open) |
| [545](bug-545-a-recent-folder-on-an-empty-etcd.md) | A recent folder that had missed a change began an empty etcd without a wait |
| [546](bug-546-an-old-etcd-was-believed.md) | An etcd from a snapshot was believed without a wait for witnesses (open) |
| [547](bug-547-a-late-first-branch-began-no-wait.md) | A first branch that came late began no wait for witnesses |
| [550](bug-550-writes-to-a-deleted-log.md) | Lines that are written to a deleted log can be lost unseen (open) |
| [551](bug-551-a-file-deleted-while-the-shipper-waits.md) | A shipper that waited for its branch missed a deleted file (open) |
| [552](bug-552-a-torn-record-of-nginx-or-varnish.md) | A torn record of nginx or Varnish hid the next |
| [553](bug-553-an-early-copy-hid-a-truncation.md) | An early copy of the log can hide a later truncation (open) |
| [554](bug-554-a-bookmark-ahead-of-the-backlog.md) | A bookmark was ahead of the files that waited to be read |
| [555](bug-555-killed-in-a-witnesss-dial.md) | A coordinator that was killed in a witness's dial was shown its stamp too late |
| [556](bug-556-a-long-chain-past-a-stranger.md) | A stranger could keep a branch that had missed six rotations from renewing |
| [560](bug-560-a-renumbered-roster-was-no-news.md) | An answer named an old version of a roster that had been changed back |
| [561](bug-561-trials-on-late-links.md) | The check took a busy machine for a hidden round |
| [562](bug-562-last-was-counted-from-the-sending.md) | The check counted `last` from when a question was sent |
| [565](bug-565-an-outdated-coordinator-confirmed-changes.md) | An outdated coordinator confirmed changes that its recovery undid |
| [566](bug-566-a-revoked-machine-was-read.md) | What a revoked machine sent after its revocation was served (open) |
| [567](bug-567-an-early-snapshot-of-etcd.md) | An early snapshot of etcd passed for a new fleet |
| [568](bug-568-a-thief-raised-a-mark-before-any-witness.md) | A revoked machine raises its branch's mark before any witness has come (open) |
| [570](bug-570-batches-of-an-interim-disk.md) | The Go client dropped the batches of an interim disk |
| [571](bug-571-another-disk-in-mid-replay.md) | A disk that came in mid-replay never saw the newest batch |
| [572](bug-572-the-batch-that-showed-the-gap.md) | The batch that showed a gap was not waited for (open) |
| [573](bug-573-odd-protocols-and-dashes.md) | An odd protocol became part of a key, and a dash passed for a status |
| [574](bug-574-a-reload-undid-an-edit-that-changed-nothing.md) | A waiting reload undoes an edit that changed nothing |
| [575](bug-575-an-edit-fails-a-crowd.md) | While etcd is slow, an edit fails the questions of a crowd (open) |
| [576](bug-576-a-stray-coordinators-stamp.md) | A stray coordinator's stamp stops all answers (open) |
| [577](bug-577-a-late-refusal-after-accept-roster.md) | A refusal came late as `accept-roster` ended a wait |
| [580](bug-580-equal-requests-around-a-rotation.md) | Equal requests on both sides of a rotation were lost (open) |
| [581](bug-581-a-rotated-log-put-back.md) | A rotated log that was put back under the live name counted twice |
| [582](bug-582-a-log-emptied-while-the-shipper-waits.md) | A log that was emptied while the shipper waited was lost unseen |
| [583](bug-583-a-gap-above-a-free-first-number.md) | A missing number was not admitted if the first one was free |
| [584](bug-584-a-wait-with-no-count-of-files.md) | A waiting shipper missed a deleted file after a restart, or under `copytruncate` |
| [585](bug-585-a-pause-used-up-the-wait.md) | A pause used up the wait for witnesses |
| [586](bug-586-an-older-stamp-ended-the-wait.md) | An older stamp ended the wait for witnesses for good |
| [587](bug-587-an-empty-disk-invited-during-its-wait.md) | An empty disk confirmed invitations and joins during its wait for witnesses |
| [588](bug-588-no-start-on-a-full-disk.md) | A lone coordinator did not start on a full disk |
| [589](bug-589-an-outdated-list-of-invitations.md) | An outdated coordinator listed old serial numbers |
| [595](bug-595-jobs-waited-for-each-other.md) | Jobs that waited for memory waited for each other |
| [596](bug-596-accept-roster-gave-up.md) | `accept-roster` gave up during the wait for witnesses |
| [605](bug-605-a-query-with-no-path-at-nginx.md) | A whole URL with no path and a slash in its query gets another key at nginx (open) |
| [606](bug-606-a-copied-folder-with-twins.md) | A log with a twin counted twice after its folder was copied |
| [607](bug-607-every-empty-file-was-kept-open.md) | The shipper kept every empty rotated file open |
| [608](bug-608-a-bookmark-that-fits-both-twins.md) | Twins counted twice after a restore under a new outbox |
| [609](bug-609-a-gap-that-moved-up-was-forgotten.md) | A missing number was forgotten if a rotation came within a minute |
| [610](bug-610-a-lost-join-left-an-old-serial.md) | After a lost join is written off, the list has an old serial number (open) |
| [611](bug-611-a-file-wiped-during-a-look.md) | A file that was wiped during a look passed for read |
| [612](bug-612-a-stale-note-on-a-former-machine.md) | A stale note on a former machine undoes an accepted loss (open) |
