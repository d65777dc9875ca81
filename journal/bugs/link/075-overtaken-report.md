# Bug 75: one late packet left a link slowed for good

**How it showed.** A report of a low rate came after the report of the recovery, and the coordinator believed it from then on.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** Reports were taken in the order of arrival, and a branch reports only changes.

**Fix.** A report or beat is ignored if a packet with a higher number has brought one.

**Test.** `TestAPacketThatIsOvertakenLeavesNoLinkSlowed` had come to pass by a change of timing alone. `TestAnOvertakenReportOrBeatIsIgnored` fails without the fix.

**Cost.** None.
