# Windows and time: bugs

| Bug | Subject |
| --- | --- |
| [142](142-ages-across-a-suspension.md) | Answers did not age while the host was suspended |
| [292](292-joining-again-copied-a-typo.md) | Joining again copied a mistyped retention |
| [356](356-an-old-midnight-moved-inwards.md) | An old local midnight was moved inwards |
| [1033](1033-local-days-overlapped-or-left-an-hour-out.md) | Local days overlapped or left an hour out |
| [1055](1055-a-rise-took-sixty-minutes-from-fifteen.md) | A rise took sixty minutes from fifteen |
| [1056](1056-traffic-from-before-counting-began-was-taken-for-none.md) | Traffic from before counting began was taken for none |
| [1200](1200-rises-from-a-window-counted-in-part.md) | Rises were exact from a window that was counted in part |
| [1201](1201-the-last-hour-could-not-be-compared.md) | The last hour could not be ranked by rise against the one before |
| [1502](1502-a-wrong-clock-leaves-a-branch-unbounded.md) | A late request or a wrong clock left a branch unbounded |
| [1503](1503-a-local-midnight-cuts-a-window-short.md) | A local midnight cuts a window short |
| [1603](1603-a-boot-made-wrong-times-final.md) | A boot made wrong times final |
| [1608](1608-a-fast-fleet-is-mended-while-off.md) | A wrong step forward outlasts its end |
| [1852](1852-a-held-question-invented-a-rise.md) | A held question invented a rise |
| [1806](1806-an-edge-that-no-clock-placed-open.md) | An edge that no clock has placed leaves a branch unbounded (open) |
| [1858](1858-a-step-ends-on-the-way.md) | A step ends on the way |
| [1859](1859-the-oldest-midnight-goes-during-a-question.md) | The oldest midnight goes during a question |
| [2051](2051-a-paused-machine-was-named-by-its-slow-clock.md) | A paused machine was named by its slow clock |
| [2150](2150-a-step-across-the-true-time.md) | A step of the wall clock across the true time passed for a revert |
| [2060](2060-a-fast-coordinators-only-branch-open.md) | A fast coordinator's only branch loses its bounds (open) |
| [2062](2062-a-fast-branch-drops-out-of-rises-open.md) | A slightly fast branch drops out of rises (open) |
| [2942](2942-branches-that-stayed-up-saw-the-step.md) | Branches that stayed up saw the step, and told nobody |
| [3580](3580-a-held-request-put-off-an-agreement.md) | A request that was held up put off the logging of an agreement |
| [3640](3640-a-report-took-what-it-lacked-for-nothing.md) | A report took what the store lacked for nothing |
| [3641](3641-one-new-shop-stopped-a-refusal.md) | One new shop stopped the refusal of an old window |
| [4253](4253-a-machines-own-zones.md) | A shop with older time zones lost its days and months |
| [4259](4259-a-boot-moved-imported-months.md) | A boot moved imported months out of their windows |
| [4260](4260-a-slow-boot-lost-a-midnight.md) | A midnight that a boot with a slow clock had crossed was kept for only five weeks |
| [4502](4502-a-theft-lost-the-zone-of-the-past.md) | A theft lost the zone of the past |
| [4506](4506-no-bounds-outside-utc.md) | Outside UTC, a missing branch has no bounds in a window of days |
