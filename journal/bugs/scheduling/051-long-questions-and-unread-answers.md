# Bug 51: one asker took a coordinator past its memory

## How it showed

Three hundred questions with a very long `where`, or a hundred large answers that nobody read, took more than `--memory`.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

## The cause

A view's size left out its key. Nothing counted a request's text, or an answer between its job and its reader.

## The fix

A view is charged for its key and for the keys of its newest answer, and a long key is not hinted to other coordinators. The outbox (`engine/outbox.go`) counts each request and its answer against its asker until the reply has been written. A large answer is worded only once there is room. While one waits, the slow readers of an asker that holds more are hung up on.

## The test

`TestQuestionsWithALongWhereStayWithinTheMemoryLimit`, `TestAnswersThatAreReadSlowlyStayWithinTheMemoryLimit` and `TestUnreadAnswersHoldUpOnlyTheirOwnAsker`.

## The cost

While the outbox is full, a large answer can get 503 after its work has been done, and a slow reader can lose its connection. A view whose key has over 4 KiB is not kept warm at other coordinators.

## Holes in the fix

Each branch's report has its own copy of the question's prefix and filter, up to 3 KB, and a view's size left those out. They now count (`TestTheTextsInEachBranchsReportCountAsMemory`).

The room of an answer that was hung up on went to whichever answer woke first, mostly the same asker's next. So one asker that never read could still get the others' large answers dropped with 503.
Askers now take turns, and one that is hung up on goes to the back (`TestTheRoomOfAnUnreadAnswerGoesToTheAskerThatNeededIt`).

Many such askers together could still do it, since each held the room for 2 s of the 5 s that an answer waits, and their outcomes could fill the queue. The outbox now remembers for ten minutes how long each asker has held an answer.
Quick readers queue ahead of new askers, and those ahead of slow readers. A full queue drops its last answer, not its newest (`TestManyAskersWhoNeverReadDoNotGetAnothersAnswersDropped`).
An asker that keeps the room busy counts as slow meanwhile (`TestAQuickReaderDoesNotKeepOthersFromTheRoom`). While several quick readers keep the outbox full, a slow one gets 503.

A new asker that reads cannot be told from new ones that do not until each has been tried. So a crowd's first turn cost a new asker a 503, and so did a crowd that read quickly and then stopped.
The answer of an asker that has not been slow now joins the queue anew every 5 s, until a minute after its request came (`engine/replybudget/turn_test.go`). The cost is that such an asker may wait that long for its 503.
Simply keeping its place was tried first, and had a known quick reader wait 57 s behind the crowd (`TestAQuickReaderPassesACrowdThatWaitsForItsFirstTurn`).

## More new askers than a minute has turns

If only one answer fits, a minute has 30 turns of 2 s. With more new askers who did not read, one who did could still get 503. No order of turns avoids that, since all look alike until tried, and shorter turns failed honest readers.

So a turn no longer waits for the reader. While others wait for room, a large reply goes to a file with no name, and is sent from there (`replybudget/park.go`). Each asker may have one, and all together a quarter of the disk's free room. A disk that is full or hangs leaves the turns as they were (bug 1810).
Over HTTP, 60 new askers who read nothing each had an answer of 6 MB within 6 s. Before, some got 503 after a minute. The tests are `TestNewAskersAreAnsweredAmongAHundredWhoDoNotRead` and `e2e.TestEachOfManyNewAskersIsAnsweredThoughNoneHasReadYet`. With nobody waiting, the cost is one more lock for each reply.

A tester noticed one more cost: while an asker's large answer waits for room, its other questions get 429. That can now last a minute.
