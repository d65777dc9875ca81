# 2700: a shipper that waits for a flag

**Problem.** Some facts only a person has, such as whether two logs are of one cache ([bug 1268](../../bugs/shipper/1268-two-followed-logs-with-the-same-requests.md)). Guesses gave wrong answers. So did refusals: a shipper that stopped left its branch `not_fed`, but a question without a window was still exact, with 9 requests of 18.

| Option | Why not, or why |
| --- | --- |
| A gap | The lines are not lost, and a gap needs `accept-loss` after the flag. |
| A batch that tells of the wait | Batches go in order, and the refused one is next. |
| A new fault in the protocol | Coordinators already take "lines are awaited", for windows. |
| **A mark on the feed** | Chosen. The list of feeds is already synced, backed up and shown, and `retire-feed` already ends one. |

The mark ends when the feed has caught up, and not when it restarts, so no answer is exact in between. The coordinator adds the shipper's words to the answer.

**The shipper keeps running.** If it stopped, a rotation in the wait would be a gap, and a branch that was down or restored would not hear of it. It also goes on by itself if the other shipper is given the flag.
A run with `--once` must end, so it is a feed only from its refusal until a later run gets through.

**Which of two followed logs waits.** By claimed seconds alone, the first shipper could be the one, after an idle minute. It would then wait even once the second was retired. So while the first is expected, its claim reaches the present for a log that has none.

**Pairs from before the rule.** A list of pairs, made at the branch's upgrade, would be lost with its disk, and the replay would then need a person. So a new outbox says that it needs the flag, and the branch keeps what a name said first. Either an outbox or the branch can be lost. No format is raised.

**A follower beside a spool waits too.** It used to stop, and answers stayed exact, which is right for the cache's own log. That was kept at first. But the log of another cache was then left out in just the same way, and the branch cannot tell the two. A live follower needed `retire-feed` already, for its windows.

**Other refusals still end the shipper,** such as a `--name` that another log has, or a counter that the branch lacks. Since [bug 2900](../../bugs/shipper/2900-a-refused-shippers-log-was-left-out.md) the branch awaits their logs too.

**Cost.** Lines that waited while another shipper counted are late, so their windows stay incomplete.
