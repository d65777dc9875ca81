# Trying the last fixes of 0.3.0

A model that had written none of them tried the fixes that testers had made to their own finds. It found two bugs, and no loss or wrong answer:
[2970](../bugs/shipper/2970-a-visitors-run-stopped-runs-with-once.md), which is fixed, and [2971](../bugs/shipper/2971-a-second-start-under-another-path.md), which is open.

| What was tried | Result |
| --- | --- |
| Eight imports of 120,000 lines whose layout, times or doubts change midway, on one core and on eight | Alike on both. Six gave the true counts, one of them with gaps for its torn lines. Two unclear ones were refused whole. |
| 25 odd URLs that wait for a layout, under six pairs of rules, against the same lines read at once | No secret stayed. Each answer that differed was partly counted. |
| Runs of 3 and 16 MB of odd agents, with kills | Exact in 9 to 12 s, but for 2970. |
| A shipper before its branch, racing starts, restarts, an upgrade, and mistyped flags | No wait stayed, but for 2971. |
| Squid on a LAN address alone, and on three kinds of IPv6 address | Exact. The keeper's questions were in no log. Its imitators were logged, unless they came from `::1`. |
| An outbox of `4b159d91` at an upgrade, with the disk, the note or the coordinator gone | Exact, with no flag. |
| A block of nginx with its own log, between the upgrade and the set-up | Partly counted, and every request counted after the set-up. |
| A coordinator and one of three branches boot twice, with no step of the clocks | The sum of steps stayed 0, and the window exact. No true step was tried. |

Of 163 black-box cases, 161 passed at `017cfefe`. One edits the `log_format` that the module has replaced. The other stopped at its own count of its origin's replies, before it had asked Treetop anything. Its origin notes a reply only after sending it, and a delay there gives the same error.
27 cases of fleets and old data passed with the fixes of 2940 to 2942 and 2970.

**Changed tests.** Those for 2826, 2881, 1607, 2061, 2063 and 2801, the follower that yields to a spool, and the limit of series were read against their old forms. Each is as strict.
The test of 1608 is stricter in its forms, but now has a coordinator that saw the step. Its old story is a twin test, which 2942 narrows.
