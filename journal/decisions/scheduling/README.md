# Scheduling, and the coordinator at scale

| | Subject | Superseded |
| --- | --- | --- |
| [06](006-deadlines.md) | When to give up on a branch. | by [140](140-one-queue-and-evidence.md) |
| [09](009-one-scheduler.md) | One scheduler: deadlines, admission and sharing from the size of each read. | by [140](140-one-queue-and-evidence.md) |
| [44](044-a-minute-of-long-waits.md) | A minute of long waits: more slow branches than "a few". | by [140](140-one-queue-and-evidence.md) |
| [89](089-overload-on-real-hosts.md) | Overload on real hosts: refusing, the share, the garbage collector, and a port that delays. | its admission, by [140](140-one-queue-and-evidence.md) |
| [93](093-waking-less-and-booking-the-port.md) | Waking fewer threads, and why familiar questions waited at the port with 16,000 branches. | its bookings, by [140](140-one-queue-and-evidence.md) |
| [140](140-one-queue-and-evidence.md) | One queue for all questions, and a branch is left out only on evidence. | |
| [490](490-order-and-drain.md) | Short questions pass long ones, and admission goes by how fast each branch's queue drains. | |
| [491](491-waiting-when-incomplete.md) | How long an incomplete answer waits, and why a restarted branch was `late`. | |
| [111](111-wrong-estimates.md) | Making every estimate wrong: three tests, two of which could not fail at first. | |
| [141](141-a-sliding-window-is-one-view.md) | A window is named by the age of its edges. Making the next step ready lost. | its verdict on reading ahead, by [145](145-upkeep-that-never-ran.md) |
| [142](142-what-each-rule-of-the-scheduler-is-worth.md) | Each rule of the scheduler switched off in turn: those that stayed, and those that went. | |
| [143](143-the-first-minute.md) | The first minute of a new fleet, which still loses questions, and three designs that did not help. | by [145](145-upkeep-that-never-ran.md) |
| [145](145-upkeep-that-never-ran.md) | Why upkeep stopped for ten minutes after a survey, and two ideas that won once that was mended. | |
| [146](146-a-rush-is-a-burst.md) | What fills a slow link in a rush, and four ways in which the queue made it worse. | |
| [241](241-two-minutes-without-an-answer.md) | A question that waited two minutes on slow links with three coordinators, and why that is only eased. | |
| [200](200-surveys-and-untested-links.md) | Why a survey still waits for the links' tests. | |
| [201](201-cores-and-short-waits.md) | Two holes in admission: a flood of slow plans, and a short `wait`. | |
| [71](071-the-coordinators-own-link.md) | The coordinator's own link, at full size. | |
| [72](072-headroom.md) | Headroom: from 600 to 10,000 branches, and what gives way first. | by [190](190-ten-thousand-branches.md) |
| [84](084-the-coordinators-work.md) | The coordinator's work for each question: summing by bucket, and four other designs. | |
| [87](087-work-for-each-branch.md) | Work that is done for each of 16,384 branches: the look at the fleet, an answer's JSON, the benchmark and the console. | |
| [88](088-the-store-and-a-restart-at-full-size.md) | etcd's memory, and where the seconds of a restart go. | |
| [188](188-where-a-coordinator-spends-its-time.md) | Profiles from real hosts: a slow poll is bytes, not CPU, and the coordinator's cost is flat. | |
| [250](250-a-poll-and-its-garbage.md) | A slow dashboard was the branches' processors after all, and half of that was garbage. | |
| [189](189-what-views-keep.md) | Five rules for what views keep when memory is short, and a reservation that flushed them all. | |
| [190](190-ten-thousand-branches.md) | 10,000 branches on real hosts: one lock for all marks, a buffer that overflowed, and a slow restart. | |
| [215](215-packed-reports.md) | Reports are kept packed, to save the coordinator's memory. | in part by [720](../proof/720-what-a-poll-costs.md) |
| [471](471-calls-wait-for-the-cores.md) | A rush collapsed on two cores. Reads now wait where they can share a call. | |
| [640](640-one-headway.md) | One headway spaces the calls to a branch and the reads of a view. Slow links needed it too. | |
| [641](641-suspects-and-hopeless-replies.md) | Evidence against a branch is remembered, and a reply's size tells a question its wait. | |
| [630](630-what-a-reply-costs.md) | What a reply costs a coordinator of 2,400 branches: garbage, first touches and surveys. Huge pages lost. | |
| [750](750-the-kernel-chooses.md) | Why two cores idled under overload. Go gets spare processors, and long plans yield. | |
| [751](751-what-the-collector-pays-for.md) | The collector pays for objects: slabs, huge pages, and calls that were never let go. | |
| [760](760-lag.md) | An incomplete answer judges a straggler by what its link has carried, not by an estimate. | |
| [761](761-full-cores-and-a-stuck-link.md) | Admitted questions starved on full cores, and one link closed the queue. Pacing by processor time lost. | |
| [3100](3100-what-is-under-the-lock.md) | What is done under the scheduler's lock, what limits 9,600 branches, and why a read's cost did not fall. | |
| [3101](3101-what-the-scheduler-adds.md) | What each rule adds to a question in a rush: the stretch, the collector, the port's charges, and spacing. | |
| [3102](3102-defaults-that-fit.md) | Defaults for memory and the port that fit the fleet and the host, and naming the limit. | |
| [3260](3260-lag-is-remembered.md) | Lag is remembered, and an answer spares one branch in a thousand | |
| [3300](3300-replies-book-their-rate.md) | A reply books the port at its link's rate | |
| [3301](3301-fewer-calls-and-other-cuts.md) | Fewer calls, and other cuts that did not halve an answer's cost | |
| [3500](3500-batches-and-the-flat-profile.md) | Batches, less garbage, and why an answer still takes twice its target | |
| [3460](3460-overlapping-rounds.md) | A second round starts before the first has ended | |
| [3750](3750-memory-is-touched-ahead.md) | Where an answer's time goes, by cause, and why memory is touched ahead | |
| [4900](4900-what-a-successor-pays-for.md) | What a successor pays for, and why an answer still takes over 100 ms |  |
| [4801](4801-jobs-wait-for-the-cores-once.md) | Jobs wait for the cores once |  |
| [4850](4850-rounds-that-waited-for-failing-branches.md) | Rounds that waited for failing branches |  |
| [5401](5401-a-limit-only-for-full-cores.md) | Jobs wait only for cores that have lately been full |  |
