# A batch that is refused, and one that must not pass for another

## A refusal stopped the log for good

The shipper binds a number to its lines before it sends them, and batch 43 cannot be applied before 42. So when the branch answered 42 with 400, the shipper
exited, and on every restart sent 42 again. There were two ways to get there: a key whose counter had reached 2^50, and a replay to an emptied branch with a counter that the
fleet had since dropped. A Go `Producer` stuck in the same way.

| Design | What goes wrong |
| --- | --- |
| Skip the batch | A megabyte of good lines is lost, and answers stay exact. |
| Report it as [lost](056-replay-without-the-logs.md) | Honest, but a full key is a busy one, so every later batch is lost too. |
| Halve the batch until the bad part is found | The halves need numbers, which a replay would have to know. |
| Let the counter stop at 2^50 | The branch would acknowledge what it did not add. |
| **Leave out just what the branch cannot take** | The branch must say what that is. |

The refusal now names the key (`full_key`), and the batch goes again without it. For a dropped counter the shipper asks the branch about each counter that it no longer
sends itself. It does not just go by its own settings: the branch may still have that counter, and a replay without it would be short. Any other refusal of a batch's content is
reported as a loss, and the log goes on. A refusal of an empty batch is a mistake in the settings, and still ends the shipper.

None of this is a matter of speed, so there are no timings.

## One lost batch was paid by a new one

A `Producer` that starts from 0 resumes at the branch's next number. If the branch knows that it has lost that batch, the receipt's `owed_batch` was to give it away. But the
receipt is made *after* the batch is applied. With exactly one batch lost the new one had paid the debt by then, and answers were exact and wrong.

| Design | What goes wrong |
| --- | --- |
| Report the debt as it stood before the batch | Until the client has reported the loss, answers are exact and wrong; for good, if it crashes. |
| Ask for the debt at the start | The branch may learn of it a moment later. |
| **The client says that the batch is new, and the branch refuses it if it has lost one of that number** | One header. |

The client reports the loss on 412, and only then sends the batch. It is a header and not a parameter so that an older branch ignores it. The shipper
sends it too, which closes the same hole for a machine that is rolled back whole.

**The limit:** after an attempt whose fate is unknown the client stops calling the batch new, since the lost batch may be this very one. And as before, a branch that has not yet heard
of its loss cannot refuse.
