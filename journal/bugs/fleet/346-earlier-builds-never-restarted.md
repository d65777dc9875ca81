# Bug 346: branches of an earlier build counted as never restarted

**How it showed.** A coordinator was cut off from etcd. Two of four branches, of `fb008bc` or `789d2df`, restarted on old disks and dialled it. It answered without a confirmed change of the roster.

**Found by** the tester of the fixes to the fleet's state, with real processes.

**Cause.** The mend of [bug 196](196-witnesses-that-deny.md) asks when a branch's process started. An earlier build does not say, and the zero time is before every read of etcd.

**Fix.** Such a process is taken to be as old as its connection.

**Test.** `fleet.TestABranchOfAnEarlierBuildIsSteadyOnlyIfItWasConnectedAtTheLastRead`.

**Cost.** Until the branches are upgraded, a coordinator without etcd gives 503 if most of them have connected since it last read etcd, even without a restart.

**Tests that are gone.** Commit `7f38d822` took out `TestABranchOfAnEarlierBuildIsSteadyOnlyIfItWasConnectedAtTheLastRead`.
