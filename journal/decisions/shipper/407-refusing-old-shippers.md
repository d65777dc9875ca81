# 407. Refusing shippers that give no times

**Problem.** A shipper of `bae4d86b` gives no times. The branch guessed them from its feed's last catching up, and a first run has none. So lines of three hours ago counted in an exact answer about the last ten minutes.

**Choice.** The branch refuses every batch of such a shipper. Each of its runs begins with an empty or a repeated batch, so it is stopped before it reads a line. The guess (`LoggedSince`) is gone.
Its feed still holds windows open, since its lines are yet to come.

| The refusal | Verdict |
| --- | --- |
| A gap from the beginning of time | The lines could never be put right. |
| 400 | The old shipper may give up a batch for it. |
| 503 | `--once` would hang for ever. |
| **426** | Chosen. It exits with the reason, and keeps its outbox. The package restarts it every 5 s, so it takes up the new binary by itself. |

| How to know one | Verdict |
| --- | --- |
| By its feed | `--once` has none. |
| By the producer's name | `billing.frontend` has the same form. |
| By a header that new programs must send | It would break every `curl`. |
| **The name, no times, Go's default user agent, and either the namesakes' header or the one batch under the bare name** | Chosen. The last also knows the builds before `bae4d86b`. The Go client now names itself, so only a Go program that is built on the old client and imitates a shipper is mistaken for one. |

**What that alone missed.** Both showed with the real old binary, in `TestAnOldShippersLinesWaitForItsUpgrade`.

- An old outbox may hold a batch that was never sent, and the new shipper sent it without times. It cannot simply gain them, since a branch compares a repeat or a replay by a digest that covers them.
  So it is sent with `dated_later`, which keeps them out of the digest. A batch that was converted before this change has no times in its label, and says "any time until now".
- The old shipper's empty batch under the bare name comes before it can be known. That was placed at its arrival, and so made all the old lines late: honest, but incomplete. An empty first batch is now blank, like a log's.
