# Bug 1410: quick readers of large answers got 503 at once

**How it showed.** At the least `--memory`, sixteen questions each had an answer of 10 MB, which was read within a second. Nine got 503 as soon as their work was done, though such an asker is to wait for up to a minute.

**Found by** a model testing the clients.

**Cause.** The outcomes that wait for room must fit the memory too. One that did not was dropped, and its question with it.

**Fix.** The outcome is still dropped, but the request waits. Once there is room for the outcome, its question is asked again, one request at a time. An asker that has been slow to read is refused as before. All sixteen are now answered, in 13 s.

**Test.** `replybudget.TestQuickReadersAreAnsweredThoughTheirOutcomesCannotAllWait`.

**Cost.** Such a question uses the links twice, as it would if its asker had asked again.
