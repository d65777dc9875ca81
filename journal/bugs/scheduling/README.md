# Scheduling, and the coordinator at scale: bugs

| Bug | Subject |
| --- | --- |
| [37](037-coverage-of-another-disk.md) | A snapshot was held against another disk's coverage |
| [40](040-kept-answer-age.md) | A kept answer from an outage had the age 0 |
| [42](042-report-from-before-an-accepted-loss.md) | A saved report outlived an accepted loss |
| [43](043-the-newest-snapshot.md) | A missing branch was counted at an older snapshot than its newest |
| [51](051-long-questions-and-unread-answers.md) | One asker took a coordinator past its memory |
| [55](055-a-branch-that-ignores-a-filter.md) | A branch that ignored a filter got an honest one listed as missing |
| [58](058-saved-views-at-a-start.md) | A start loaded every saved view |
| [60](060-flood-of-urls.md) | A flood of URLs |
| [67](067-a-view-outgrows-its-names.md) | A view gathered more names than a branch accepts |
| [68](068-a-deadline-put-off.md) | Later polls put off a deadline |
| [69](069-reads-that-nobody-wants.md) | A branch finished reads whose asker had gone |
| [70](070-pins-run-out.md) | Pins ran out |
| [71](071-refused-for-minutes.md) | A question was refused for minutes on end |
| [72](072-tput-behind-tput.md) | A small TPUT question waited for minutes |
| [77](077-healthy-branches-late-in-a-burst.md) | A burst made healthy branches late |
| [78](078-a-forgotten-base.md) | A panel whose branch had forgotten its report fetched nearly every key |
| [80](080-over-budget-on-an-estimate.md) | A healthy branch was listed as over budget on an estimate |
| [82](082-no-bound-by-misses.md) | A missing branch had no upper bound by `misses` or `bytes_missed` |
| [102](102-a-question-that-started-again.md) | A question that started again took more than three round trips |
| [103](103-nowhere-to-write.md) | A coordinator that can write nowhere fails questions |
| [104](104-ready-but-outdated.md) | `/readyz` is 200 at a coordinator that refuses questions |
| [127](127-late-on-busy-cores.md) | A working branch was late on busy cores |
| [128](128-a-claim-of-a-slow-link.md) | A rogue that claimed a slow link had questions refused |
| [129](129-costs-that-are-too-low.md) | An overload was admitted because costs were too low |
| [130](130-a-first-burst-that-is-far-dearer.md) | A first burst that is far dearer than it seems makes healthy branches late |
| [131](131-replies-bunch-at-the-port.md) | Replies bunched at the port |
| [135](135-gone-before-its-survey.md) | A branch that went away before its first survey was bounded only by what had been asked |
| [136](136-an-older-report-after-a-kill.md) | A coordinator that has lost a report goes back to an older one |
| [165](165-a-late-refusal.md) | A question that had waited for etcd was refused late |
| [177](177-silent-by-the-coordinators-own-backlog.md) | A coordinator's own backlog made branches silent |
| [213](213-unread-lists.md) | Unread lists of branches took a coordinator past its memory |
| [220](220-a-disk-that-takes-no-change.md) | A coordinator whose disk took no change ranked nothing, even with etcd |
| [222](222-a-starved-coordinator.md) | A starved coordinator misses its deadlines (open) |
| [223](223-a-rogue-that-dawdles.md) | A rogue that dawdled got questions on other branches refused |
| [224](224-a-floor-above-every-bound.md) | A missing branch that was counted before can be unbounded (open) |
| [285](285-tput-lists-every-branch.md) | With TPUT, one branch's tied keys get every branch listed |
| [320](320-a-question-gave-up-too-soon.md) | A question gave up before the wait for witnesses was over |
| [370](370-a-stand-in-in-the-wrong-remnant.md) | An evicted stand-in took a question back to an older snapshot |
| [505](505-a-matcher-for-each-row.md) | A filtered question built its matcher once for each row |
| [520](520-trials-queued-behind-each-other.md) | The check's timed questions queued behind each other |
| [540](540-a-rush-that-outlasts-two-minutes.md) | A rush of more than two minutes' work is refused for as long (open) |
| [595](595-jobs-waited-for-each-other.md) | Jobs that waited for memory waited for each other |
| [1000](1000-a-list-on-a-guess.md) | The loss of one branch made all others list everything |
| [1001](1001-other-counters-listed-whole.md) | A question with other counters listed every key |
| [1002](1002-a-histogram-by-path.md) | A question by path listed everything |
| [1008](1008-ties-that-were-not-charged.md) | Tied counts took a coordinator to three times its memory |
| [1009](1009-a-named-wait-was-too-short.md) | A named wait was too short |
| [1010](1010-a-list-that-could-not-end.md) | A list that could not end filled the links, and emptied the answer |
| [1011](1011-a-history-needed-all-its-pins-at-once.md) | A history was refused for minutes |
| [1020](1020-a-list-that-lacked-a-leader.md) | A list that contradicted its report gave an exact answer |
| [1021](1021-a-defect-in-one-plan.md) | A defect in one plan would end the coordinator |
| [1022](1022-a-failed-save-counted-as-done.md) | A failed save counted as done |
| [1042](1042-restarts-brought-back-an-old-bound.md) | Restarts brought back an old bound |
| [1023](1023-many-keys-under-a-fingerprint.md) | A large branch's honest list could count as too long |
| [1059](1059-upkeep-asked-for-rises-with-no-earlier-window.md) | Upkeep asked for rises with no earlier window |
| [1401](1401-a-blocked-log.md) | A blocked log could freeze a node |
| [1404](1404-a-defect-in-one-read.md) | A defect in one read would end a node |
| [1406](1406-one-file-of-heads.md) | One damaged file, or a full disk, lost every bound at a restart |
| [1410](1410-quick-readers-got-503-at-once.md) | Quick readers of large answers got 503 at once |
| [1411](1411-a-list-cut-though-it-would-end.md) | A list that would have ended in time was cut |
| [1412](1412-a-silent-branch-was-over-budget.md) | A branch that had failed was listed as over budget |
| [1413](1413-an-outage-put-off-the-census.md) | An outage put off the census for twelve hours |
| [1555](1555-a-standing-answer-was-refused-after-an-accepted-loss.md) | A standing answer was refused after an accepted loss |
| [1504](1504-no-wait-cures-a-lack-of-memory-open.md) | No wait cures a lack of memory (open) |
| [1604](1604-a-busy-coordinator-had-no-copy-of-its-heads.md) | A busy coordinator had no copy of its heads |
| [1800](1800-a-hung-disk-lost-every-bound.md) | A disk that hung lost every bound at a restart |
| [1801](1801-answers-named-the-wrong-cure.md) | Answers that lacked memory or hours named the wrong cure |
| [1805](1805-an-old-report-hid-a-known-gap.md) | An old report hid a known gap |
| [1810](1810-a-slow-disk-cut-a-parked-reply.md) | A slow disk cut off a parked reply |
| [1811](1811-reports-were-not-dated-against-flaws.md) | Reports were not dated against the flaws in a log |
| [1812](1812-a-crowd-and-no-disk-to-park-on-open.md) | With no disk to park on, a crowd costs a reader its answer (open) |
| [2050](2050-an-older-branchs-gap-had-no-date.md) | An older branch's gap had no date |
| [2152](2152-a-long-reply-was-late-despite-a-wait.md) | A reply that was too long for a `wait` was called late |
| [2053](2053-two-more-ways-to-forget-a-gap.md) | Two more ways to forget a gap |
| [2154](2154-a-second-asking-was-refused.md) | A second asking was refused for the wait that it had spent |
| [2160](2160-a-slow-list-is-dropped-before-the-wait-ends-open.md) | A slow list is dropped before the wait ends (open) |
| [2400](2400-an-overrun-named-no-wait.md) | A round that only turned out too long named no wait |
| [2500](2500-wording-counted-as-slow-reading.md) | The time to word a reply counted as its asker's |
| [3200](3200-a-head-without-its-recap.md) | A missing branch was bounded by an old roof |
| [3201](3201-a-kept-answer-outlived-a-flaw.md) | A kept answer outlived a flaw in its window |
| [3203](3203-a-winner-that-is-rough-only-in-other-counters.md) | A winner that was rough only in its other counters |
| [3241](3241-lost-bases-and-a-tiny-tau.md) | A busy view lost its bases, and then filled the links |
| [3242](3242-an-untested-link-was-planned-as-fast.md) | An untested link was planned for at a rate that it could not use |
| [3261](3261-a-round-of-one-waited-a-minute.md) | A later round that asked only a failing branch waited until the deadline |
| [3502](3502-a-rush-between-two-periods.md) | A limit was missed unless the rush began with a period |
| [3581](3581-one-accepted-loss-cost-an-answer.md) | One accepted loss cost a question its answer |
| [3461](3461-a-hard-question-left-out-healthy-branches.md) | A question that is hard for all left out its largest branches |
| [3462](3462-three-minutes-on-a-starved-core.md) | A question took three minutes on a starved core: a cause of 222 |
| [3601](3601-a-late-branch-lost-its-bounds.md) | A branch that was lost after rounds had overlapped had no bounds |
| [3442](3442-an-unlisted-branch-sent-32-kb.md) | A branch that a survey had missed sent up to 32 KB for each large question |
| [3443](3443-a-lender-from-half-way-through-a-load.md) | A lender from half way through a load misled its questions |
| [4005](4005-reports-and-histories-passed-the-memory.md) | Reports and histories took memory first, and were hung up on |
| [4006](4006-histories-starved-each-other.md) | Histories were admitted point by point, and starved each other |
| [4008](4008-each-layer-had-its-own-deadline.md) | Each layer had a deadline of its own, or none |
| [4276](4276-a-branch-that-sent-pages-was-late.md) | A branch that was sending pages was called late |
| [4603](4603-one-slow-link-holds-up-all-totals-open.md) | One slow link holds up the totals of every shop (open) |
| [2303](2303-a-gap-between-compared-windows.md) | A gap between compared windows takes bounds away |
| [5400](5400-silent-branches-held-all-questions.md) | One question that waited for silent branches held up all others |
