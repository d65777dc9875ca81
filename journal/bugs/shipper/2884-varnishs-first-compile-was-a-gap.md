# Bug 2884: Varnish's first compile was a gap

**How it showed.** A start that compiled for over 15 s was a gap, and so was a kill during any compile. Neither had served.

**Found by** a model testing the spools of Squid and Varnish.

**Cause.** The logger took the manager's shared memory as the sign of a start in its folder. Varnish makes that only after the compile, so the first fix, which relied on it too, failed. So did the second, which looked for the lock on `_.pid`: from 7.1 on that also comes later.

**Fix.** A start's note has its time. A `vcl_` folder that is newer shows that the run is in the logger's folder, where inotify would notice a worker. The logger then waits ten minutes, and vouches for none of them. A kill before its first look is still a gap.

**Test.** The story "killed in a slow compile" of `deploy.TestARunOfVarnishsUnitIsLoggedOrAGap`, and `varnish.TestOnlyAStartThatMayHaveServedUnseenIsALoss`.
