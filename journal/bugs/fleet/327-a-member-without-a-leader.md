# Bug 327: one etcd member without a leader stopped every change and every start

**How it showed.** One member of three was cut off from its peers, but not from the coordinators. None of six edits was confirmed, and a restarted coordinator was not ready after 120 s.

**Found by** the tester of the core, with real processes.

**Cause.** Calls go to the members in turn, and that member held each until it timed out. A change or a start needs more calls in a row than there are members.

**Fix.** Every call now requires a leader. A member without one refuses before it does anything, and the call goes to the next. In the same case six of six edits were confirmed, and the start took 3 s.

**Test.** `roster.TestOneMemberOfEtcdWithoutALeaderStopsNoChange`.

**Cost.** While no member has a leader, each waiting call is sent 60 times a second. A member takes an election timeout or two to notice that it is cut off, and a call that reaches it before then still times out.
