# Bug 1556: the console blamed the coordinator for a token

**How it showed.** Behind the dialog for a token it said after 5 s that the coordinator was not answering. With a token in curly quotes it "could not be reached".

**Found by** a model testing the operator's tools.

**Cause.** The wait for the operator counted as silence. A browser refuses to send such a header.

**Fix.** Only the calls are timed, and the dialog refuses what no token has.

**Test.** `TestATokenThatIsSlowOrMistypedIsNotBlamedOnTheCoordinator`.
