# 406. Which files may overlap an import

**Problem.** A follower let any file start up to a minute before the end of an import, since the file after a rotation does. So if a masked, joined or re-saved copy was imported,
and the original started in that minute, the shared lines counted twice. `TestAShipperCountsNoImportedLineAgain` showed it in six forms: 1,441 requests for 1,440, marked exact.

| Option | Verdict |
| --- | --- |
| No overlap at all | A busy cache rotates within a second, so every ordinary import would end in a gap. |
| Keep digests of the last minute's lines at the branch | A changed copy can differ in every line, and equal requests are common. It would be one more guess. |
| **Only an imported file that the follower has found among its own may overlap** | Chosen. Its lines are then in another file of the same log, which is all that a first run ever relies on. |

A mark now keeps the import's ID, and the sender's own slack and its flag are gone.

**Cost.** Honest archives that lie elsewhere, and end in the second in which the log's oldest file starts, now give a gap. It takes a whole batch: at most 1 MiB of the log. We had guessed an hour of lines for the test, and it was a day.

**Not noticed.** Lines that a person adds to a rotated file of the log itself. The test has its twin: a cache that serves equal requests on both sides of a rotation.
