# Bug 42: a saved report outlived an accepted loss

**How it showed.** After a restart, a missing branch was counted at a report from the disk that had died, and its row was `certain`.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** Only the mark says which reports are void. It was not saved if etcd was down, and `fleet.db` could be put back from a backup while the saved views stayed.

**Fix.** `accept-loss` saves the marks before it returns, and notes in `accepted.json` which reports they void. A coordinator whose marks are older than that file drops its saved views.

At first only the coordinator that ran the command wrote that file. Another, with its `fleet.db` and etcd both put back, counted the dead disk again.
Now each one writes it within a second of hearing of an acceptance, and as it stops. One that never heard, and finds no trace in etcd, at another coordinator or at the branch, is in the same state as if there had been none.

**Test.** `test/e2e/views_accepted_loss_test.go`.

**Cost.** After such a restore, missing branches are unbounded until they have answered again. A coordinator looks through its marks once a second.
