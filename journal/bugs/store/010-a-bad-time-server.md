# Bug 10: a bad time server made a branch forget every key

**How it showed.** With a retention of 35 days, a branch booted while the fleet's clocks were a year fast, and forgot all its keys. Two wrong steps in a row did the same.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** Keys aged by the agreed time. The only guard was a pause of one day after a step, and that day was measured by the wrong time itself.

**Fix.** Keys age by uptime. Whatever else moves the time forward is logged as a leap, and counts only once it has [stood for long enough](../../../docs/reference/time.md#when-keys-are-forgotten). A large step back that is undone days later no longer leaves batches dated in the past.

At first only a batch made the branch log how long it had been up. So a full or idle branch that was off each night never aged, and a full one stayed full. Now it logs an agreement in each step while it has keys to age.

A wrong time can still make a key go early, but only if it outlasts its own error and a day, and so by less than it has lasted.

**Test.** `test/e2e/clock_time_server_test.go` in `coordinator`, and `store/clock_time_server_test.go` and `store/retention_idle_test.go` in `store`.

**Cost.** New fields and an event in format 5. Keys are forgotten later at a machine that is often off, so it holds more of them. `TestWholeLives` allows for that, and `TestAMachineThatIsOffEveryNightStillForgets` bounds it. An idle branch with a retention writes one small event every five minutes.
