# Bug 213: unread lists of branches took a coordinator past its memory

**How it showed.** Forty unread replies of `/v1/branches`, for a roster with long labels, held 462 MiB at a coordinator with a `--memory` of 256 MiB. So did 150 unread scrapes of `/metrics/standing`, with 410 MiB.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** [The outbox](051-long-questions-and-unread-answers.md) counted only the answers to questions.

**Fix.** `/v1/branches`, `/v1/fleet` and `/v1/roster` reserve room in it too, by the size of the roster, and `/metrics/standing` by its series.

`/metrics` and `/v1/questions` stay outside it. The first does not grow with the roster, and the second has a few numbers and a tag of at most 128 bytes for each question under way. What many such replies hold is bounded with [their connections](../security/215-connections-with-a-token.md).

**Test.** `TestListsOfBranchesThatAreNotReadStayWithinTheMemoryLimit` and `TestScrapesThatAreNotReadStayWithinTheMemoryLimit`.

**Cost.** While the outbox is full, these routes can wait 5 s, and get 429 or 503.
