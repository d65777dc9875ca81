# A retention that works in a shop

Five tests from outside failed, for two reasons.

## Ageing needed batches

The horizon moved only when a batch made a baseline, and only past baselines that were old both by the clock and by count. The count was
there to survive a jump of the clock. But a shop that is open twelve hours a day dropped its old baselines before they were old enough by count,
and never forgot a key. And a full branch refuses batches, so it never aged at all.

With a time that can be trusted ([14](014-time.md)) the count is gone. Every group of the committer ages the store, also one that only refuses a batch
or notes the time. If the last batch is itself past the retention, a baseline is made for the horizon to stand on.

## A question without a window was a window

The coordinator turned it into one from the start of the retention. It thereby took on every reason to refuse a window.

| Fault | What followed |
| --- | --- |
| A lost disk | The loss reaches back to the beginning, so the plain question was incomplete for the whole retention. At 2,400 branches, that is always. |
| A retention set on an old fleet | No baseline stood at its start, and the plain question failed with 400. |
| Midnight | The window moved, so it was a new view, and branches that were down lost their bounds. |

| Option | For | Against |
| --- | --- | --- |
| Keep the window, and add an exception for each | the answer has one `since` | Three exceptions, and a fourth for clocks. For bounds, a report on an older window would have to stand in for the new one, which is not true of the snapshot that it names. |
| **It has no window: each branch answers for all that it keeps** | never refused; the same view every day; the engine knows nothing of retention | Branches may start at different times. |

We took the second. `since_seq` names each branch's start exactly, and with no fault and no recent change of the setting they are all at the same midnight.
The answer gives that as `kept_since`. It has no `since`, which would promise a window that a replayed batch does not respect.

A loss now begins at a batch and not at a time, so it needs no clock, and not [long before](../../checks/066-reviewing-time-and-the-border.md#a-backup-vouched-for-what-it-lacked) the backup that the folder was restored from.

## What is left

A branch without a retention keeps 35 midnights, so a retention of 90 days had nothing to stand on, and freed nothing for 55 days
([16](../../checks/016-whole-lives.md)). Four more baselines, 32 days apart, now serve retentions up to 96 days at once. At full size that is up to 120 MB by the
size of a whole baseline; we did not measure the 1,693 MB of [13](013-windows.md) again. A longer retention still waits. (It is now six, for 160 days and up to 180 MB: see [16](../../checks/016-whole-lives.md#memory-and-the-other-settings).)
