# Bug 307: a crash loop took all of a link that the roster overrated

**How it showed.** A branch on 128 Kb/s was killed every 1.5 s from its first start. With 512 Kb/s in the roster and two coordinators, the way down carried 90% of its rate for 20 s. With 2,000 Kb/s it carried 100%. No answer was wrong.

**Found by** trying to break the fix of [bug 122](122-quick-restarts.md), with real processes behind a shaping relay. That bug's tests of handshakes all had a right roster.

**Cause.** Until its link was tested, a branch noted an allowance that came from the roster's rate. The next process let dials fill a fifth of that. No process lived to make the test.

**Fix.** The allowance comes from the usual rate, which is at most 128 Kb/s until a test shows more. The same runs now take at most 25% of the way down, and 36% of the way up.

**Test.** `TestACrashLoopKeepsToTheShareOfALinkThatTheRosterOverrates`, which took up to 72% without the fix.

**Cost.** A fast link that has not been tested waits to dial as one of 128 Kb/s does: after several starts in a row, or on a full window, and for at most 20 s. A tested link waits as before.

A tester saw one more cost, six times out of six. After three of twelve branches had each been killed four times in six seconds, a healthy branch's questions took 11 to 16 s for a while. No answer was wrong, and the wait was within the question's budget.
Another tester traced it, and this fix only sets the timing. With nearly equal counts, a first-time question plans a long third round, of which a part is charged to questions on other links. Once an ordinary job is past its budget, light questions lose their urgency and wait behind that. With Zipf counts the same kills cost at most 3.9 s.
