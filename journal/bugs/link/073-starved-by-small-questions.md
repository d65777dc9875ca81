# Bug 73: small questions starved `accept-loss`

**How it showed.** `accept-loss` timed out for as long as small questions kept coming, on links that a short fault at the start had left rated at 128 Kb/s.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** It began with a poll in the background, and a link sent nothing of a lower kind while a higher one waited. That poll has since become urgent, but other polls, and any reply of over four packets, could still wait for ever. A link that had tested low was tested again only after an hour.

**Fix.** A message that has sent nothing for 3 s passes the others for one packet. A link that tests low is tested again after a minute ([bug 123](123-a-busy-link-is-not-retested.md)). A later test that shows nothing no longer lowers the rate.

**Test.** `TestSmallQuestionsStarveNoOtherCall` and `TestAShortFaultAtTheFirstTestDoesNotLast`.

**Cost.** Starved messages take up to a tenth of the share from more urgent ones. A link whose roster really is too high has one more long test after each start.
