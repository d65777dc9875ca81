# Bug 4006: histories were admitted point by point, and starved each other

**Found by** a model testing the limits.

**How it showed.** 500 clients wanted one history each. After 260 s over 200 had none, and 900 requests had ended with 503 after up to 45 s.

**Cause.** One free pin admitted a history. Hundreds then shared the pins, none ended in time, and their finished points were thrown away.

**Fix.** The scheduler admits a request as a whole, and sets a pin aside for each part. The claim of a refused request keeps that many free.

**Test.** `TestARequestIsAdmittedAsAWholeAndInTheEnd`, and "busy" in `TestEveryKindOfQuestionKeepsEveryRule`. They replace `TestAHistoryNeedsOnlyOnePinAtATime`, which demanded the cause.

**Cost.** A history of 48 points gets 429 while fewer than 48 pins are free. At most four such run at once.
