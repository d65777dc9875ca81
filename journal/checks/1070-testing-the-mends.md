# 1070: Testing the mends since `4b159d91`

Six models that had written none of the code tried to break it, on real processes. A find counts once, and only if it repeated and its control passed.

| Part | Losses | Wrong answers | Holes | Hangs | Other promises | Of those, caused by a mend |
| --- | --- | --- | --- | --- | --- | --- |
| The operator's tools, and the first mends | 2 | 1 | 3 | 2 | 2 | 3 |
| Clients and connectors | 3 | 1 | | | | |
| The core, with records held against the promises | | 2 | | | 1 | |
| The mends of the store and of joins | | 2 | | | 2 | 3 |
| The mends of logs and caches | 1 | 4 | | | 3 | 7 |
| The later mends of the store and of headquarters | | | | 1 | 2 | 3 |
| All 32 | 6 | 10 | 3 | 3 | 10 | 16 |

Half came from the mends themselves, most often where the parser had learned a new guess. The mends of those finds have had no tester of their own.

HTTPS, tokens, IPv6, and etcd with TLS or split members were tried under faults, and no find was traced to them.

## Second readings

| Changed test | Outcome |
| --- | --- |
| `TestLateLinesAreInNoBoundOfABranchThatIsAway` | It had lost two demands, which are back. |
| `TestATotalThatRestsOnASampleIsMarked` | It had left the race detector with no cause shown, and is back. Two tests of long keys stay out of it. |
| The lab's wrong rates stop at 128 Kb/s | Lower ones used to be ignored, so the links carry what they did. No lab run has such a roster now, though it is obeyed. |
| The lab's judge accepts two refusals of rises | That is fair, but by reading over half of its questions by rise are now refused, and so go unchecked. |
| `TestAFolderOfFormat1Opens` | Its four refused hours fit both readings. Their sum is checked again. |
| `TestOnlyLikeWindowsGiveARiseOrAChange` | It failed once, by inference because its first batch missed its step. It now starts with a step, and passed 12 of 12 under load. |
| The others | As strict as before, or looser only where the behaviour has changed. |

## The outside tests

A seventh model ran them on `aa0c08b9`, and found no new bug. Of 215 cases, 208 passed with their controls. Two more passed once their container was mended, four are the open bugs 946, 949, 985 and 986, and one is below.
The checker ran with one coordinator and with three: 255 faults and 5,424 answers, with no false count or bound. Both runs failed, on 8 rankings by rise.

- `no-drop-param-during-import` stores no token, but it and its control demand `exact` across a day between an import and a spool. That is now a gap.
- The outside checker demands finite, proven rises beside a loss that was written off. Bug 858 says why they are not given.

## Leads that nobody followed

- Over IPv6, some dials of restarted branches once hung for 5 or 20 s.
- One familiar question by rise asked for a wait of 632 s.
- A changed `--etcd-ca` seems not to be read again.
- A Squid move that was killed and run again logged a gap with no start.
- Losing `feeds-heard` may drop the feed of a stopped shipper that has another's name.
- `Mark.acceptedAfter` has not met coordinators whose clocks differ.
- Seed 971 of the shipper's random histories has a gap that lasts one line too long.
