# Bug 122: quick restarts of a branch went beyond the share (partly open)

**How it showed.** On saturated links, a restart every 8 s took up to 82% of a link, and one every 3 s up to 110% ([journal 211](211-the-share-across-restarts.md)).

**Cause.** A new process inherited at most 40% of an allowance, whatever had been carried. A test that was put off after a restart came on top of a full window.

**Fix.** A coordinator remembers each of the last 20 seconds, with handshakes, and the branch inherits all of it. Messages leave room for a test that has been put off. A restart every 8 s now keeps to the share.

**Still open.** A restart every 3 s took up to 52%, and one every second 62%, beside handshakes. No coordinator knows what was on its way at the crash, and a new process must dial before it can be told anything.

**Test.** `TestRestartsEveryEightSecondsKeepToTheShare`, and the marked `TestRestartsEverySecondKeepToTheShare`.

**Cost.** A branch that restarts on a full link gets no fresh burst. If its link must be tested afresh, that takes 20 s, in which the link counts as 128 Kb/s and messages have 40% of its share, or a tenth while the inherited bytes fill it. A first beat has up to 42 more numbers.

**Since then.** Those figures were for two coordinators. With three, a restart every second took 86% and one every 5 s 55%: until the first report, each coordinator took its own bytes for all that the way down had carried.
It now supposes that the others have used their parts as fully (`TestRestartsKeepToTheShareOfTheWayDownFromThreeCoordinators`), so on a busy link its first calls may wait a round trip longer. With up to three, a restart every 5 s keeps to the share, one every 3 s took at most 51%, and one every second 56%, beside handshakes.
