# Links

| | Subject | Superseded |
| --- | --- | --- |
| [20](020-loss.md) | Parity, so that a round does not wait for a retransmission. | its transport, by [29](029-packets-of-our-own.md) and [115](115-one-protocol-without-io.md) |
| [21](021-congestion-window.md) | Why QUIC's congestion window had to go. | by [29](029-packets-of-our-own.md) |
| [22](022-learning-links.md) | Learning a link's rate, and keeping to a share of it. | by [115](115-one-protocol-without-io.md) and [116](116-the-share-and-the-first-test.md) |
| [23](023-one-socket.md) | Why a wave took 100 ms to leave the coordinator. | |
| [24](024-bunched-acknowledgements.md) | Why a fall in a link's rate was sometimes learned late, or unlearned. | by [115](115-one-protocol-without-io.md) |
| [25](025-fewer-packets.md) | What a small call costs in packets, and why not less. | by [29](029-packets-of-our-own.md) |
| [26](026-sixteen-thousand-links.md) | The coordinator's CPU for each link, and 16,000 of them on an untuned host. | its transport, by [29](029-packets-of-our-own.md) |
| [27](027-measuring-the-port.md) | Telling loss at the coordinator's port from loss on a link, and measuring the port. | by [115](115-one-protocol-without-io.md) |
| [28](028-the-share-as-coordinators-come-and-go.md) | Keeping the share while coordinators come and go. | its accounting, by [116](116-the-share-and-the-first-test.md) |
| [29](029-packets-of-our-own.md) | Packets of our own, with QUIC only for the handshake: a quarter of the work for each call. | |
| [76](076-timing-a-link-at-the-receiver.md) | Timing a link at the receiver, so that a slow uplink is known before the first question. | by [115](115-one-protocol-without-io.md) |
| [77](077-a-budget-for-signals.md) | A budget for signals, which could starve calls and overrun the share. | its accounting, by [116](116-the-share-and-the-first-test.md) |
| [115](115-one-protocol-without-io.md) | One protocol without I/O, which the simulation runs too. | |
| [116](116-the-share-and-the-first-test.md) | An account of the share's windows in place of a token bucket, and when to test a roster. | its first test, by [182](182-a-test-of-half-a-second.md) |
| [117](117-what-each-rule-of-the-link-is-worth.md) | What each rule of the link is worth: thirty switched off in turn, and three plainer designs. | |
| [182](182-a-test-of-half-a-second.md) | A link's test is one burst of half a second. Real traffic as the test, short trains and testing fewer links lost. | |
| [183](183-faults-on-the-slowest-links.md) | The seeds that failed on the slowest links, and why questions were refused there for minutes. | |
| [210](210-silence-needs-a-tested-rate.md) | A link whose rate is not yet known must not be judged silent. | |
| [211](211-the-share-across-restarts.md) | Keeping to the share when a branch restarts: the coordinator remembers. | |
| [212](212-what-else-could-leave-the-link.md) | Eight more rules of the link switched off in turn. | |
| [240](240-the-share-follows-the-questions.md) | A second coordinator halved the first one's share. Now the share follows the questions. | |
| [470](470-shorthand.md) | Messages travel as their differences from confirmed ones, and the link's name is the only version. | |
| [460](460-a-short-check-in-place-of-a-second-test.md) | A second test booked 60% of an allowance. A short check takes its place, and a rate is remembered. | |
| [461](461-what-parity-is-worth.md) | Parity by the chance that a round loses a packet, and small messages that share packets. | |
| [462](462-the-burst-stays.md) | A larger burst gains nothing. Trains let real traffic show that a link has slowed. | |
| [463](463-coming-back-sooner.md) | Pings between dials, an early dial after a restart, and earlier evidence of silence. | |
| [464](464-beside-tcp.md) | What Treetop and the kernel's TCP do to each other, and three cures that failed. | |
| [620](620-what-a-packet-costs.md) | A coordinator's time for each packet: batches, one array of alarms, and what did not help its cache misses. | |
| [621](621-a-near-link-can-wait.md) | A copy waits for a ride as long as the round would wait for the farthest link. Why a call still takes more than two packets. | |
| [740](740-what-a-call-costs.md) | Shorthand in one pass, reused structs and prefetching. Why cheaper calls make more calls. | |
| [3020](3020-spending-a-slow-link.md) | Order and reserve by a message's size, and parity from what is spare. The floor of headers, and why faster repairs would gain little. | |
| [3000](3000-the-tests-stalled-the-rush.md) | The one link that held a rush up was testing itself. Why real traffic cannot replace the test. | |
| [3001](3001-a-rate-from-what-is-dropped.md) | A link's rate is read from what it drops, by the sender's clock. | |
| [3002](3002-what-the-first-test-costs.md) | What the first test costs a fleet's first questions, and a pretest that lost. | |
| [3140](3140-a-shop-without-udp.md) | The same packets on TCP or in halves, chosen by echoes; why a stream makes no long test. | |
| [3141](3141-a-branch-remembers-addresses.md) | A branch comes back while DNS is down. | |
| [3346](3346-why-tcp-ends-rounds.md) | Links on TCP end rounds because of losses, and not of their rate | |
| [3420](3420-no-room-is-kept-from-a-question.md) | No room is kept for a test from a question that it could carry | |
| [3620](3620-what-a-restart-costs-a-link.md) | What a coordinator's restart costs a link | |
| [3711](3711-a-successor-ran-out-of-share.md) | A successor ran out of share | |
| [3891](3891-upkeep-in-a-rush.md) | Holding upkeep back in a rush gains nothing | |
