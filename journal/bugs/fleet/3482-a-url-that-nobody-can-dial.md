# Bug 3482: a coordinator was named by a URL that nobody can dial

**How it showed.** With `--listen :7125`, a standby named the active coordinator `https://[::]:7125`, in its log, in `treetop status` and in `Treetop-Answered-By`. All coordinators had that one name.

**Fix.** Such a URL gets the host of `--advertise-coordinator`, or else the machine's name. Coordinators never dial it.

**Test.** `coordinator.TestACoordinatorThatListensOnAllAddressesIsNamedByItsHost`.
