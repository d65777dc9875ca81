# Breaking short names, shorthand, bundles and the new queue

By a reader who wrote none of them. No answer was wrong, and none took a fourth round. Two faults were found and mended.

## By reading

- **A wrong report passes about once in 2^61.** A wrong digest spoils only syndrome 0, which is an error at a place that no name has, so it is never corrected away.
  With *t* corrections among *n* names, 2*t* + 1 syndromes leave a chance below (*n*/2^61)^*t* / 2^61. So nearly all of the risk is in the first try, which corrects nothing. [The proof](../../docs/internals/proof.md#how-bounds-reach-the-coordinator) named a 61-bit hash, and now gives the chance.
- Twins, two names in one slot, a wider base and changes of `also` all leave true bounds. A name that passes from one item to another garbles only a first round, since a second has a new salt.
- Shorthand has no checksum, and rests on its three rules. We found no order of lost, late or dropped calls that breaks them.
- **Mended: shorthand's guess of a read's base had stopped working.** It expects the last reply's digest, into which short names had since mixed a syndrome. Its own test made up its digests.
  A base is now named by the digest that travelled. In four loads of 400 operators that alone took 13 to 23% off a slow link's envelopes down, and 2 to 4% off all its bytes down.

## On real processes

A program that shares no code with Treetop fed the branches, and recounted each answer from the batches that its snapshots name. It asked for k from 1 to 10,000, with prefixes, filters, groups, `also`, `where` and sliding windows, mostly with `wait=60s`.

| | |
| --- | --- |
| Fleets | 1, 2, 3 and 8 branches on loopback; one coordinator, or two with etcd |
| Counts | given names by state; ties; 1 to 300,000 keys side by side; growth from empty; keys that live for seconds; 2,048-byte and odd keys; most keys on disk |
| Faults | kills and pauses of either end; up to 5% loss, with repeated and reordered packets; an upgrade from `bae4d86b` in each order |

Fifteen runs gave 16,000 answers, of which 2,300 came while the releases were mixed. All were right. None was incomplete or failed unless a fault was under 10 s old, and no branch was blamed.
Three trials of `lab search` on 8 branches were all right, and all over its limits for waits. Repeated, the worst had 1 of 59 questions refused, and 27 with `c85110e1`.

## Against `c85110e1`

Both builds' simulations were asked the same 2,100 questions, one at a time. **One large branch on a slow link had become incomplete or slow**, which [482](../decisions/planning/482-a-large-branch-on-a-slow-link.md) mends. None that was exact is now incomplete.

| | `c85110e1` | Now |
| --- | --- | --- |
| k = 10,000 on 2 and 8 branches of 200,000 keys: exact, of 8 | 0 | 1 |
| the same for k = 3,000 | 3 | 8 |
| 400 operators on 2 and 8 branches, three seeds: refused | 1 to 33% | 0 to 1.2% |
| 8 branches, 1% loss in bursts of 3, two seeds: refused or incomplete | 3.0%, 1.7% | 0%, 0.4% |
| the same with 5% | 11.5%, 1.1% | 5.3%, 1.1% |
| real processes with 3%: the same, of 219 | 111 | 0 |
| **one branch, k = 1,000: the first question and the next** | 34 s, 0.7 s | 3.5 s, **2.2 s** |
| **flat counts on 8 branches, k = 1,000, a guess from the catalogue** | 2.3 and 2.4 s | **6.2 and 11.6 s** |

The last two are still open. One branch's leaders leave no base, so the next question pays for that. We have not found the cause of the other.

## The replaced tests

- `TestEveryReportIsTrueOrGarbled` had come to excuse any garbled report whose base had the same short form. It now does so only if the base's own table had a stranger.
- The new `TestAStreamOfSmallQuestionsDoesNotKeepPassingALargeOne` fails if a turn has no limit, and if jobs go by cost alone.
- The scheduler's `admission` transcript now refuses 26 of a flood of 60 where it refused 6, though the rest end within 6 s. In simulated bursts of 64 and 128 panels nothing is refused, where up to 27 were.
- The upgrade tests no longer expect exact answers from mixed releases, nor an old coordinator's advice. That follows the decision to serve one protocol.
- `TestAPlansStateIsCharged` is stricter with k = 7,500. It catches a charge that is three times too high, but not one that is half.
- The outside checker's new rule on records excuses groups of any branch with over 2^49 in all time. That is a little wider than the promise, which speaks of the bound.
- The other changes to the tests of plans, reports, the link and the queue keep their assertions.
