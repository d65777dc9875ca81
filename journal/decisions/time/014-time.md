# Time without guessing

The first design stamped batches by the wall clock, and had a rule for each way in which that can go wrong ([13](013-windows.md)). Tests from
outside gave exact, wrong windows in three ways: a second boot in the year 2000 was taken for the end of a jump forward, and gave
up every good hour; so was a brief step into a gap of four idle days; and a first batch from the future froze the hours for a year. From
one clock's readings those cases look just like the ones that the rules were for, so no further rule could have mended them.

## The options

These were weighed on paper against the faults in [time.md](../../../docs/reference/time.md). Only the last was built.

| A batch's time comes from | For | Against |
| --- | --- | --- |
| The wall clock, refusing windows around any step | small | A clock that is wrong from boot to shutdown never steps. A board without a battery resumes from its shutdown time, which looks just right. |
| The coordinator, which announces each hour | no clock at the branch | An outage of the link costs every hour in it, and one wrong coordinator misleads 2,400 branches for good. |
| Uptime, anchored by any coordinator | no step matters | The same wrong coordinator. The check of the promises starts one on purpose. |
| **Uptime, anchored when two independent clocks agree** | no single clock matters | A fleet in which no two clocks agree has no windows. |

The second clock is nearly always the branch's own, so the usual case takes no extra round trip: the hello anchors the boot, and the
edge is as precise as the branch's time synchronisation. That matters, because a program that starts a branch, posts to it and asks for
a window at once must be answered.

## Decisions

- **Where to cut and what a cut means are separate.** A baseline must be made as the hour turns, by the best guess at the time. What it stands
  for is two bounds, which can be moved afterwards. A wrong guess wastes a baseline; it cannot make a window wrong.
- **Bounds, and not a flag for "in doubt".** A shop that is closed for twelve hours can still place midnight after a drift of minutes.
- **The kernel's boot id and boot clock,** and not Go's monotonic clock. With that, every crash of the program before its first contact
  would have lost its hours, and a suspend would have stopped time.
- **A request's time is only a check.** It can wait in a queue for any time, so the branch never sets its offset from it. A correction comes
  from a whole round trip of under five seconds, and names the uptime that it is about, so it is as true when it is late.
- **A coordinator counts the fleet's clocks before it corrects anyone.** Each sample notes how the coordinator's own wall clock stood against
  its monotonic one. Otherwise, for the seconds after a step of its clock, the old votes would have vouched for the new time.
- **A boot that never met a coordinator is not believed,** even if its times fit between its neighbours'. That refuses some sound windows of
  a shop that is switched off each night during an outage of several days. We found no way to tell it from the board without a battery.

Each request grows by 8 bytes. A reply grows only if the branch's wall clock is wrong. An agreement is logged at most every 30 s, and an idle branch writes nothing.

## For later

Five-minute windows need another row in `retire`'s tiers and a shorter step in `cutBeforeBatch` and `seqAt`. Each baseline names its own
`base`, so an hourly one need not build on five-minute ones that are dropped sooner. The tolerance of 30 s is then a tenth of a step, but it
is only the point at which a branch refuses. Each baseline records how many counters it has, and the reader takes any others as 0, so a counter that is added
at the end of the list leaves old files as they are. A key's history reads one block of each baseline. None of these has been built.

## What we got wrong

- We first ignored a correction that was older than the last agreement. Every request is an agreement of sorts, so a branch with a wrong
  wall clock never took one, and drifted to the tolerance ([16](../../checks/016-whole-lives.md)).
- After two agreements contradict each other, we first stopped ageing for a day. A virtual machine that is paused every night would never have
  forgotten a key. It now ages by the slower of the two.
