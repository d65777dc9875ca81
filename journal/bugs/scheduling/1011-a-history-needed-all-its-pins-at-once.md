# Bug 1011: a history was refused for minutes

**How it showed.** In the case `history-refused-for-minutes`, 230 clients each kept a lookup going. A history of 48 points got 429 for two minutes.

**Found by** a model testing the clients.

**Cause.** Each point is a question with a pin of its own, and one refusal ended them all. So many pins were never free together.

**Fix.** If any point is admitted, the others follow in turns, and need only a free pin.

**Test.** `coordinator.TestAHistoryNeedsOnlyOnePinAtATime`.

**Cost.** At a busy coordinator a history takes a round trip for each turn, and gets 503 if its turns take over 40 s.
