# Bug 67: a view gathered more names than a branch accepts

**How it showed.** A question for 10,000 items on young, even counts was asked again and again. From the fourth time on, every branch was `unreachable` with "malformed message".

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** When the branches list all their items in the first round, `nameTheListed` names the best of those beside all the old names. Nothing bounded that, and a branch refuses over 65,536. A query that no branch answers leaves no new guess, so the view never recovered.

**Fix.** The old names stay only as far as a guess has room, the largest first. A saved guess with too many names is dropped when it is read, and its reports are kept.

**Tests.** `test/e2e/views_growth_test.go`, `plan.TestASavedGuessWithMoreNamesThanABranchAcceptsIsDropped`.

**Cost.** An item whose name was dropped may have to be opened, which takes a second round.
