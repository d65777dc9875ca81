# When a client should give up on a coordinator

## The problem

A dead coordinator is easy: the connection is refused and the client asks the next. A frozen one is not. Its kernel still
accepts connections, and then nothing comes. From outside that looks just like a question with `wait=10m`.

## Options

- **A fixed timeout.** On one fleet of 96 branches, with classic TPUT, k = 1 took 2.2 s and k = 100 took 8.7 s, and `wait` may
  be an hour. Any timeout either kills honest questions or leaves an operator staring. Not built.
- **Always ask two.** No detection is needed, but every question costs the links twice, and the links are what we lack. Not built.
- **Ask whether it is alive.** While a question waits, the client calls `/readyz` every second. If that is not answered
  within a second, the question goes to the next coordinator *as well*, and the first answer wins.

We chose the third. The first question is not cancelled, so a false alarm costs some bytes and never the progress made.
A question that ends within a second causes no probe at all.

## Measured

`treetop top -k 1`, 96 branches on reference links, classic TPUT, two coordinators, three runs each, on a busy machine:

| The first coordinator | Seconds |
| --- | --- |
| is healthy | 2.17, 2.83, 2.20 |
| refuses connections | 2.92, 2.18, 2.18 |
| is frozen (SIGSTOP) | 4.18, 4.17, 4.19 |
| is frozen, and there is no other | an error after 18 s (one run) |

So a freeze costs 2 s. A client that lives on pays it once, since it stays with the coordinator that answered. Each run of the
command line pays it anew. A coordinator that says it is ready but never finishes a question is not caught; only the
caller's context ends that.

## What we got wrong

We took "it answered" for "it is well". After that test we woke the frozen coordinator, 36 s later. Its branches had all
timed out, and it answered three questions in a row in 40 to 50 ms: incomplete, 96 of 96 branches missing. That is true and
useless, and the other coordinator had an exact answer to give. A coordinator on the wrong side of a partition would do
the same for as long as the partition lasted.

Now, when more than half of a question's branches are unreachable, the client asks the other coordinators too and keeps the
fullest answer. The line is not at "any branch missing": with 1% of a fleet down that would double nearly every question.
