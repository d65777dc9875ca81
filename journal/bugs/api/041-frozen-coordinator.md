# The Fleet page passed for fresh while its coordinator hung

**How it showed.** The coordinator was paused and every branch died. The page went on saying "up, 0 s ago".

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** A process that hangs keeps its connections open, and the page's request had no time limit.

**Fix.** A request for the state of the fleet is late after 5 s, and the page then says that it may be out of date. After 30 s the request is given up, to be made again. The overview does the same, and renews the fleet's health apart from its questions, which may rightly take minutes.

**Test.** `TestTheFleetPageDoesNotPassForFreshWhileItsCoordinatorHangs` and `TestTheOverviewSaysThatItsCoordinatorHangs`, in `internal/console`.

**Cost.** On a line where the list of branches takes over 5 s the warning shows until it arrives, and over 30 s it never arrives.
