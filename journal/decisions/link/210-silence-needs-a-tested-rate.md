# Silence needs a tested rate

## The problem

[Journal 183](183-faults-on-the-slowest-links.md) left `TestPromises` failing for about one seed in 4,000 with one branch: with every fault mended, the last answer lacked a branch. At `963f43d` the seeds were 2668, 12936, and 7513 with up to 40 branches.

We traced every packet of the first two. The way up had 8 Kb/s, and the branch had just started. Its long test filled the router's queue, which holds 15 KB, or 15 s of such a link. Two rules then judged a link whose rate nobody knew yet:

- **Probes were spaced by the assumed rate.** A second coordinator, which saw none of the test, sent all 26 in 6 s and called the branch silent.
- **A connection ended after 20 s without an acknowledgement,** although the test's packets were still arriving.

`TestAVerySlowLinkIsNeverSilent` shows the first without any fault. It failed in 53 of its 126 cases.

## The options

| | Commit | Result |
| --- | --- | --- |
| A short test first, and the long one only if that passes | `0993c04` | Every link pays 4 KB and a round trip more at its start. Five other tests fail, one of them on the share. A link with a wrong roster is still called silent. |
| The same, with two packets | `e6d9310` | Five other tests fail, and so does the new one. |
| Space an untested link's probes as for 8 Kb/s | | Silence takes 17 s. 3 of the 126 cases fail. |
| **An untested link is never silent, and a long transfer keeps its connection** | `a5a1ab4` | All pass, and a healthy link pays nothing. |

We first took the flood for the root, and lost time on it. But a link of 128 Kb/s behind a deep buffer can have as long a queue, and would pass a short test.
The rule that failed was the one for evidence: 26 probes outlast a queue only if they are spaced by the true rate.

**The price:** a branch that dies before its first test ends, or has under 64 Kb/s, counts as connected for 20 s, not 5. Questions still leave it out by each call's own silence.

## What further sweeps found

- **Seed 1673 was the model's fault.** The simulation used a connection on which no packet had ever come from the branch. A real coordinator waits for the hello, and now the simulated one waits too.
- **Seed 25802 starved a question.** A question that needs minutes is sent with background priority. At 8 Kb/s, short tests and signals took more than the 55% that background messages may fill.
  Questions' messages already had a tenth of the share whatever else happened, and now all messages do. In a test of that, 7 KB take 2 min 40 s instead of 6 min 39 s.
- **Seeds 2202, and 50837 with up to 40 branches, had the first cause again.** A way up of 8 Kb/s was believed to have 32 even after its test, and a queue of over 10 s passed for silence.
  Few packets of a test get through such a link. So the rule now asks for a tested rate of at least 64 Kb/s, and slower links have only the 20 s.

## The result

No fleet fails now, of seeds 1000 to 2999, 10000 to 15999 and 20000 to 27999 with one branch, or 7000 to 7599 and 50000 to 50999 with up to 40.
Nor does any of the fresh seeds 60000 to 65999 with one, or 70000 to 70799 with up to 40. That is 24,400 fleets.

Which seeds fail moves with every change, and a failure stays possible in two ways. An outage can end just as the probes or the 20 s run out, so that a branch is left out a moment after it was mended.
And a link of 8 Kb/s with 128 or more in the roster keeps that assumption if a fault spoils its test.

Waits did not change. These are the worst, in seconds, before and after, with seeds 2101 to 2104:

```
treetop lab sim --branches 160 --counters 5000 --rate 10 --seed N idle,for=30s \
    load,operators=400,for=150s,rushes=75s load,operators=400,rushes=0s,faults=0.05,for=150s
```

| | Before | After |
| --- | --- | --- |
| Familiar small in a rush | 0.84, 0.79, 0.82, 0.78 | 0.83, 0.79, 0.82, 0.78 |
| First-time small in a rush | 1.7, 1.5, 5.3, 1.5 | 1.7, 1.5, 5.9, 1.5 |
| Familiar small with 5% failing | 3.0, 3.3, 3.0, 3.0 | 3.0, 3.3, 3.0, 3.0 |
