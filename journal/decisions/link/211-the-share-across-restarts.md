# The share across restarts

## The problem

A branch that restarted had forgotten what it sent. So each start got a new allowance and made a new test. We saturated 135 kinds of link both ways, and restarted the branch at fixed intervals.

## The options

| | |
| --- | --- |
| Every new process starts as if after a burst | Slows every cold start, as [journal 182](182-a-test-of-half-a-second.md) measured. |
| The branch writes its account to disk | A write each second, to be safe against `kill -9`. Not built. |
| **The coordinator remembers** | A branch already told a restarted coordinator what had come down the link. Now both ends keep the same history and tell each other. The coordinator adds the usual rate, so that no test is needed. |
| That, and brief messages inherit more (`cb2bf46`) | Better under quick restarts, but one restart then went beyond the share, and it needs two more rules. |

The most of any link that was used, where the share is 50%:

| A restart every | Before | Messages of 30 KB | Brief messages | Brief, at `cb2bf46` |
| --- | --- | --- | --- | --- |
| 25 s | 65% | **at most 50%** | **at most 50%** | 50.2% |
| 8 s | 120% | 52% | 82% | 67% |
| 3 s | 121% | 57% | 110% | 65% |
| 1 s | 121% | 53%, or 62% with two coordinators | 89% | 52% |

A token bucket lets a link carry more than 100% for a while. Handshakes are not in these figures, and add 6 KB for each start.

The remembered rate needs no rule of its own for when to forget it. It is used only while the history shows traffic, which is for 20 to 40 s, only under the same rate in the roster, and not after a fall.

## What is left

- **Several restarts in one window.** A new connection inherits at most 40% of an allowance, so that questions need not stop. Brief messages may burst to 73%, so each restart gives them 33% more. That needs a branch that keeps crashing while familiar questions alone fill its link.
- **A rate that is wrongly raised in the roster.** Its test must not wait for room, because upkeep can take that room for good (journal 182). Upkeep may fill 55% of an allowance and a test may cost 55%, so no rule can both apply the change at once and keep the share.
  On saturated links the worst window carried 71%, at 128 Kb/s behind a bucket of 64 KB. It happens once for each such change.

[The page on links](../../../docs/internals/link.md#what-it-does-not-do-well) states both.
