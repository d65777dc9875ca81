# Bug 1413: an outage put off the census for twelve hours

**How it showed.** In a unit test, a census was sized while 49 of 100 branches were away. None was tried again when they were back.

**Found by** a model testing questions, by reading.

**Cause.** Too few branches had answered, which was taken for a fleet that is too small.

**Fix.** If the absent branches would have made up the number, it is sized again a minute later.

**Test.** `schedule.TestACensusThatAnOutageHasSpoiltIsTriedAgainSoon`.

**Cost.** During such an outage, each branch sends a histogram every minute.
